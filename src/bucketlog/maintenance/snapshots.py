"""Publishes the local copy as a snapshot, so that a join replays little."""

from collections.abc import Sequence

from bucketlog.bucket.client import Missing
from bucketlog.checkout import Checkout, Fence, as_errand
from bucketlog.errors import Conflict, Corrupt, HistoryGone, OutcomeUnknown, Unavailable
from bucketlog.history.archive import Archive
from bucketlog.history.reading import replanning
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Configure, SnapshotRef
from bucketlog.protocol.manifest import Manifest
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.snapshots.folding import current, parts_of
from bucketlog.snapshots.reports import Snapshot
from bucketlog.snapshots.uploads import Uploader
from bucketlog.stored_log.snapshots import read_manifest
from bucketlog.tasks import Progress

_TRIES = 4


async def is_outdated(checkout: Checkout, head: Head, snapshot: SnapshotRef) -> bool:
    """A reset's snapshot lacks the changes that its round carries, so it may hold values that are deleted."""
    if not (commit := snapshot.reset_commit):
        return False
    try:
        return (await Archive(checkout, head, keeps=False).round_of(commit)).change_count > 0
    except (Missing, Corrupt, HistoryGone):
        return True


async def _make_a_round(checkout: Checkout, fences: Sequence[Fence]) -> None:
    """Only a later round can hold a second snapshot of the same commit. Its id must not pass for the snapshot's."""
    try:
        with as_errand():
            await checkout.commit(Request(edit=Configure()), fences)
    except OutcomeUnknown as error:
        raise Unavailable(f"The snapshot was not published{checkout.client.reason()}. Try again.") from error


async def take_snapshot(
    checkout: Checkout, *, full: bool = False, progress: Progress | None = None, fences: Sequence[Fence] = ()
) -> Snapshot:
    """On return the bucket has a snapshot of every commit that was saved before the call."""
    for fence in fences:
        fence.check()
    uploader = Uploader(checkout.client, progress)
    goal = (await checkout.head()).position.commit

    def report(position: Position, commit: int, manifest: Manifest) -> Snapshot:
        records, lineage = sum(part.count for part in manifest.parts), position.lineage.hex()
        return Snapshot(commit, lineage, records, len(manifest.parts), manifest.size, uploader.parts, uploader.bytes)

    async def report_newest(head: Head) -> Snapshot:
        newest = head.index.snapshots[-1]
        return report(head.position, newest.commit, await read_manifest(checkout.client, newest))

    for _ in range(_TRIES):
        head, view = await current(checkout)
        await uploader.delete_unused(head.index)
        newest = head.index.snapshots[-1]
        if newest.commit >= goal and not full and not await is_outdated(checkout, head, newest):
            return await replanning(checkout, report_newest)
        try:
            with checkout.noting_damage():
                parts = await parts_of(checkout, view)
                now = await checkout.head()
                lenders = [] if full else now.index.snapshots[-1:]
                uploaded = await uploader.upload(parts, view.position, now.position, now.index.floor, lenders)
                edit = uploaded.edit(view.position, head.index, checkout.clock.time())
                await checkout.commit(Request(edit=edit, lineage=view.position.lineage), fences)
                return report(view.position, view.position.commit, uploaded.manifest)
        except Conflict:  # overtaken by another snapshot, a reset or a collection
            if full:
                await _make_a_round(checkout, fences)
    raise Conflict("Other upkeep, or damage to the local copy, kept spoiling the snapshot. Run `bucketlog verify`.")
