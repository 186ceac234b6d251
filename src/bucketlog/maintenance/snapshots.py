"""Publishes the local copy as a snapshot, so that a join replays little."""

from collections.abc import Sequence

from bucketlog.checkout import Checkout, Fence, read_manifest
from bucketlog.errors import Conflict, Corrupt
from bucketlog.history.reading import replanning
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Configure
from bucketlog.protocol.manifest import Manifest
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.snapshots.folding import current, parts_of
from bucketlog.snapshots.reports import Snapshot
from bucketlog.snapshots.uploads import Uploader
from bucketlog.tasks import Progress

_TRIES = 4


async def take_snapshot(
    checkout: Checkout, *, full: bool = False, progress: Progress | None = None, fences: Sequence[Fence] = ()
) -> Snapshot:
    """On return the bucket has a snapshot of every commit that was saved before the call."""
    for fence in fences:
        fence.check()
    uploader = Uploader(checkout.client, progress)
    goal = (await checkout.head()).position.commit
    for _ in range(_TRIES):
        head, view = await current(checkout)
        if head.index.snapshots[-1].commit >= goal and not full:
            return await _newest(checkout, uploader)
        try:
            parts = await parts_of(checkout, view)
            now = await checkout.head()
            lenders = [] if full else now.index.snapshots[-1:]
            uploaded = await uploader.upload(parts, view.position, now.position, now.index.floor, lenders)
            edit = uploaded.edit(view.position, head.index, checkout.client.time())
            await checkout.commit(Request(edit=edit, lineage=view.position.lineage), fences)
        except Corrupt as error:
            checkout.note_damage(error)
        except Conflict:  # overtaken by another snapshot, a reset or a collection
            if full:  # only a later round can hold a second snapshot of the same commit
                await checkout.commit(Request(edit=Configure()), fences)
        else:
            return _report(view.position, view.position.commit, uploaded.manifest, uploader)
    raise Conflict("Other upkeep, or damage to the local copy, kept spoiling the snapshot. Run `bucketlog verify`.")


async def _newest(checkout: Checkout, uploader: Uploader) -> Snapshot:
    async def describe(head: Head) -> Snapshot:
        snapshot = head.index.snapshots[-1]
        manifest = await read_manifest(checkout.client, snapshot)
        return _report(head.position, snapshot.commit, manifest, uploader)

    return await replanning(checkout, describe)


def _report(position: Position, commit: int, manifest: Manifest, uploader: Uploader) -> Snapshot:
    records, lineage = sum(part.count for part in manifest.parts), position.lineage.hex()
    return Snapshot(commit, lineage, records, len(manifest.parts), manifest.size, uploader.parts, uploader.bytes)
