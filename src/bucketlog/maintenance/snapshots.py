"""Publishes a snapshot, so that a join replays little: the log as a layer, or every record as a new base."""

import math
from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from bucketlog.bucket.client import Missing, Retry
from bucketlog.checkout import Checkout, Fence, internal_writes
from bucketlog.errors import Conflict, Corrupt, HistoryGone, OutcomeUnknown, Unavailable
from bucketlog.history.archive import Archive
from bucketlog.history.reading import replanning
from bucketlog.local.view import LocalView
from bucketlog.maintenance.snapshots_due import calls_for_base, is_base_old, is_upkeep_held
from bucketlog.protocol import files, names
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Configure, SnapshotRef
from bucketlog.protocol.manifest import Manifest
from bucketlog.protocol.position import Position
from bucketlog.protocol.proposals import Request
from bucketlog.snapshots.folding import current, parts_of
from bucketlog.snapshots.layers import upload_layered
from bucketlog.snapshots.reports import Snapshot
from bucketlog.snapshots.streamed_bases import streamed_parts
from bucketlog.snapshots.uploads import Uploaded, Uploader
from bucketlog.stored_log.lost_snapshots import LostSnapshots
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


async def _precedes_an_upload(checkout: Checkout, snapshot: SnapshotRef) -> bool:
    """An erasure reaches only the uploads that began by its snapshot's round, and a refused one makes no commit."""
    after = snapshot.position.round
    listed = await checkout.client.listing(names.FILES, f"{names.FILES}{after + 1:015d}")
    return any((files.round_in(entry.key) or 0) > after for entry in listed)


async def lacks_base(checkout: Checkout, head: Head) -> bool:
    """Whether a snapshot has been published at which the history cannot begin, and no base since."""
    index = head.index
    if not index.snapshots[-1].is_base or index.base.position.round < index.layered_round:
        return True
    return len(index.snapshots) > 1 and await is_outdated(checkout, head, index.base)


async def _make_a_round(checkout: Checkout, fences: Sequence[Fence]) -> None:
    """Only a later round can hold a second snapshot of the same commit. Its id must not pass for the snapshot's."""
    try:
        with internal_writes():
            await checkout.commit(Request(edit=Configure()), fences)
    except OutcomeUnknown as error:
        raise Unavailable(f"The snapshot was not published{checkout.client.reason()}. Try again.") from error


async def take_snapshot(
    checkout: Checkout,
    *,
    as_base: bool | None = None,
    full: bool = False,
    progress: Progress | None = None,
    fences: Sequence[Fence] = (),
) -> Snapshot:
    """On return the bucket has a snapshot of every commit that was saved before the call.

    Unless `as_base` says which, it is layered if no base is due or old. A `full` base borrows no part.
    """
    for fence in fences:
        fence.check()
    uploader, head, retry = Uploader(checkout.client, progress), await checkout.head(), Retry(checkout.env)
    goal = head.position.commit
    if as_base is None:
        is_old = is_base_old(head, checkout.clock.time(), head.index.history_s, checkout.env.tuning)
        as_base = full or is_old or calls_for_base(checkout, head, eager=True)

    def report(position: Position, commit: int, manifest: Manifest) -> Snapshot:
        records, changes = (sum(ref.count for ref in refs) for refs in (manifest.parts, manifest.layer_tables))
        sizes = len(manifest.tables), manifest.size, uploader.parts, uploader.bytes
        return Snapshot(commit, position.lineage.hex(), records, *sizes, len(manifest.layers), changes)

    async def report_newest(head: Head) -> Snapshot:
        newest = head.index.snapshots[-1]
        return report(head.position, newest.commit, await read_manifest(checkout.client, newest))

    for tries_left in reversed(range(_TRIES)):
        head, view = await current(checkout)
        await uploader.delete_unused(head.index)
        newest = head.index.base if as_base else head.index.snapshots[-1]
        is_enough = newest.commit >= goal and not full and not await is_outdated(checkout, head, newest)
        if is_enough and not await _precedes_an_upload(checkout, newest):
            return await replanning(checkout, report_newest, head)
        try:
            if as_base and view.is_whole:
                uploaded = await _upload_base(checkout, uploader, view, full)
            elif as_base:
                stream = partial(_upload_streamed_base, checkout, uploader, [] if full else [head.index.base])
                lost = LostSnapshots(checkout.client, math.inf)
                uploaded = await (lost.go_round(head, stream) if full else stream(head))  # a loan may be lost too
            else:
                uploaded = await upload_layered(checkout, uploader, head)
        except (Missing, Corrupt) as error:
            if view.is_whole and not as_base:  # a base of its own records needs nothing that is lost
                as_base = isinstance(error, Corrupt) or tries_left <= _TRIES // 2
            elif view.is_whole or isinstance(error, Corrupt) or not tries_left:
                raise
            await retry.pause()
            continue
        try:
            if uploaded:
                edit = uploaded.edit(at := uploaded.manifest.position, head.index, checkout.clock.time())
                with checkout.noting_damage():
                    if not edit.snapshot.is_base and is_upkeep_held(checkout):
                        edit = replace(edit, snapshot=replace(edit.snapshot, is_provisional=True))
                    await checkout.commit(Request(edit=edit, lineage=at.lineage), fences)
                    return report(at, at.commit, uploaded.manifest)
        except Conflict:  # overtaken by another snapshot, a reset or a collection
            if full:
                await _make_a_round(checkout, fences)
    raise Conflict("Other upkeep, or damage to the local copy, kept spoiling the snapshot. Run `bucketlog verify`.")


async def _upload_streamed_base(
    checkout: Checkout, uploader: Uploader, lenders: Sequence[SnapshotRef], head: Head
) -> Uploaded:
    at = head.position
    return await uploader.upload_in_steps(streamed_parts(checkout, head), at, at, head.index.floor, lenders)


async def _upload_base(checkout: Checkout, uploader: Uploader, view: LocalView, full: bool) -> Uploaded | None:
    """None if the local copy is damaged."""
    with checkout.noting_damage():
        parts, now = await parts_of(checkout, view), await checkout.head()
        lenders = [] if full else [now.index.base]
        return await uploader.upload(parts, view.position, now.position, now.index.floor, lenders)
    return None
