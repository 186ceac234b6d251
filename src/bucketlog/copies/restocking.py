"""Sends again what is deleted at a move's target after it was copied, as when someone clears a former place."""

from functools import partial

from bucketlog.bucket.client import BucketClient
from bucketlog.checkout import Checkout
from bucketlog.copies.backup import Copier
from bucketlog.jobs.output.output import pruned_in
from bucketlog.maintenance.collection import garbage_test
from bucketlog.places.residence import new_home
from bucketlog.protocol import names
from bucketlog.protocol.head import Head
from bucketlog.recovery.garbage import list_with_files
from bucketlog.recovery.scratch_checkout import records_at


async def find_gone(copier: Copier, to: BucketClient, prefix: str) -> set[str]:
    expected = copier.copied(prefix) | ({names.ANCHOR} if prefix == names.LINEAGES else set())
    if not expected:
        return expected
    return expected - {
        entry.key for entry in await (list_with_files(to) if prefix == names.LINEAGES else to.listing(prefix))
    }


async def restock(checkout: Checkout, copier: Copier, to: BucketClient, gone: set[str], head: Head) -> None:
    """`head` must be no older than the listing, so that nothing comes back which the store itself has deleted."""
    indexed = gone & {*(ref.key for ref in head.index.snapshots), *(ref.key for ref in head.index.segments)}
    await copier.send_again(sorted(indexed))
    is_garbage = await garbage_test(to, head, spared_below=0)
    outputs = {key for key in gone if key.startswith(names.OUTPUTS)}
    await copier.send_again([key for key in sorted(gone - indexed - outputs) if not is_garbage(key)])
    await copier.publish_traits()
    await new_home(to)  # for the anchor, without which writers take the place for an emptied one
    if outputs:
        async with records_at(checkout, to, head) as records:
            pruned = await records.read(partial(pruned_in, object_keys=outputs))
        await copier.send_again(sorted(outputs.difference(pruned)))
