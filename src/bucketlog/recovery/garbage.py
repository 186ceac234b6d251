"""Deletes what a `head` has no use for.

A recovery uploads all else afresh, but it keeps files under their names, and it may go back to records that name dead
ones. So nobody goes on deleting files at a place that has lost its `head`, or has been recovered since.
"""

from collections.abc import Callable, Sequence

from bucketlog.bucket.client import BucketClient
from bucketlog.bucket.interface import Listed
from bucketlog.protocol import files, names
from bucketlog.protocol.head import Head
from bucketlog.recovery.head_status import examine
from bucketlog.stored_log.live_files import dead_piece_test
from bucketlog.stored_log.snapshots import live_tables

_PIECES_PER_LOOK = 250


async def list_with_files(client: BucketClient) -> list[Listed]:
    """All of `lineages/`. It takes no more requests if there are no files."""
    listed = await client.listing(names.LINEAGES)
    others = [entry for entry in listed if not entry.key.startswith(names.FILES)]
    return others + await client.listing(names.FILES) if len(others) < len(listed) else listed


async def delete_garbage(client: BucketClient, head: Head, keys: Sequence[str]) -> None:
    await client.delete([key for key in keys if not key.startswith(names.FILES)])
    pieces = [key for key in keys if key.startswith(names.FILES)]
    for start in range(0, len(pieces), _PIECES_PER_LOOK):
        if await _may_be_recovered_since(client, head):
            return
        await client.delete(pieces[start : start + _PIECES_PER_LOOK])


async def _may_be_recovered_since(client: BucketClient, head: Head) -> bool:
    if (found := await examine(client)).head is None:
        return not (found.forward and found.forward.round < head.position.round)  # which a move is about to reopen
    known = {lineage.id for lineage in head.index.lineages}
    return any(it.cause == "recover" and it.id not in known for it in found.head.index.lineages)


async def delete_dead_files(
    place: BucketClient, store: BucketClient, head: Head, is_due: Callable[[int], bool]
) -> None:
    """Those at the place whose rounds are due, though a collection would spare them. `head` is the store's."""
    listed = await place.whole_listing(names.FILES)
    if due := [it.key for it in listed if (round := files.round_in(it.key)) is not None and is_due(round)]:
        is_dead = await dead_piece_test(store, head, await live_tables(store, head.index.snapshots))
        await delete_garbage(place, head, list(filter(is_dead, due)))
