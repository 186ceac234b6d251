"""Reads retained history while merging and collection move it about."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from functools import partial
from typing import Generic, TypeVar

from bucketlog.bucket.client import Missing, Retry
from bucketlog.checkout import Checkout, list_rounds, read_attachments, read_manifest, read_part
from bucketlog.errors import HistoryGone, InvalidInput
from bucketlog.local.disk import disk_errors, require_room
from bucketlog.local.merge import select
from bucketlog.local.table import Table
from bucketlog.protocol.frames import Frame, Verdict
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Lineage, SnapshotRef
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import Changes

T = TypeVar("T")

_REPLANS = 8
_ROUNDS_PER_TURN = 256


class Resumable(Generic[T]):
    """Reads batches from a generator that `start` can make again from wherever the last one stopped."""

    def __init__(self, start: Callable[[], AsyncGenerator[T, None]]) -> None:
        self._start_again, self._batches = start, start()

    async def next_batch(self) -> T | None:
        """None at the end. A call that fails or is cancelled loses nothing: the next goes on from the same place."""
        try:
            return await anext(self._batches, None)
        except BaseException:
            self._batches = self._start_again()
            raise

    async def close(self) -> None:
        await self._batches.aclose()


async def replanning(checkout: Checkout, work: Callable[[Head], Awaitable[T]], head: Head | None = None) -> T:
    """Run `work` again on a newer head whenever an object that it needs seems to be gone."""
    retry = Retry(checkout.env)
    while retry.failures < _REPLANS - 1:
        try:
            return await work(head or await checkout.head())
        except Missing:
            head = None
            await retry.pause()
    return await work(await checkout.head())


def first_commit(frame: Frame) -> int:
    """One past `frame.commit` if the round has no commit."""
    return frame.commit - frame.verdicts().count(Verdict.COMMITTED) + 1


def round_before(head: Head, commit: int) -> int:
    """A round from which to read in order to meet `commit`, if the bucket still holds it."""
    if commit > head.position.commit:
        return head.position.round
    if not head.frames or first_commit(head.frames[0]) > commit:
        for segment in head.index.segments:
            if segment.last_commit >= commit:
                return segment.first_round - 1
    return next((frame.round - 1 for frame in head.frames if frame.commit >= commit), head.position.round)


def round_after(head: Head, commit: int) -> int:
    """A round at or after that of `commit`."""
    inline = [frame.round for frame in head.frames if frame.commit >= commit]
    sealed = [segment.last_round for segment in head.index.segments if segment.last_commit >= commit]
    return min(inline[:1] + sealed[:1], default=head.position.round)


def lineage_started_by(head: Head, commit: int) -> Lineage | None:
    return next((lineage for lineage in head.index.lineages[1:] if lineage.commit == commit), None)


def commit_before(head: Head, frame: Frame) -> int:
    """The commit that the round's first follows. A recovery skips numbers."""
    started = lineage_started_by(head, frame.commit) if frame.is_reset else None
    return started.fork.commit if started and started.fork else first_commit(frame) - 1


def require_made(head: Head, commit: int) -> None:
    if commit > head.position.commit:
        raise InvalidInput(f"There is no commit {commit}: the newest is {head.position.commit}.")


def history_gone(head: Head, commit: int) -> HistoryGone:
    return HistoryGone(
        f"The bucket no longer keeps the history at commit {commit}. "
        f"Go on from commit {head.index.snapshots[0].commit} or later, or read the records as they are now."
    )


async def rounds_backwards(checkout: Checkout, head: Head, after: int, through: int) -> AsyncGenerator[Frame, None]:
    """The rounds in (after, through], newest first, as far back as the bucket keeps them."""

    async def last_batch(newest: Head) -> list[Frame]:
        nonlocal head
        head = newest
        starts = [segment.first_round for segment in head.index.segments] + [frame.round for frame in head.frames[:1]]
        start = max((start for start in starts if start <= through), default=through + 1)
        return await list_rounds(checkout.client, head, max(after, start - 1), through)

    while through > after and (frames := await replanning(checkout, last_batch, head)):
        for frame in reversed(frames):
            yield frame
        through = frames[0].round - 1


async def changes_in(checkout: Checkout, frame: Frame) -> Changes:
    """What the round's own commits wrote. A reset has none: it only carries changes from earlier rounds."""
    if frame.is_reset:
        return Changes()
    if frame.round % _ROUNDS_PER_TURN == 0:  # a long read of history must not hold up renewals
        await asyncio.sleep(0)
    if not frame.has_attachments:
        return frame.changes({})
    held = None
    with checkout.noting_damage():
        held = checkout.attachments([frame])
    try:
        return frame.changes(held or await read_attachments(checkout.client, checkout.store_id, [frame]))
    except Missing:
        head = await checkout.head()
        if frame.round <= head.index.snapshots[0].position.round:
            raise history_gone(head, frame.commit) from None
        raise


async def open_part(checkout: Checkout, ref: PartRef) -> Table:
    """From the local copy if that has the same file, and otherwise from the bucket."""
    with checkout.noting_damage():
        for twin in checkout.view().tables.parts:
            if twin.ref.checksum == ref.checksum:
                table_set = checkout.scratch()
                await checkout.env.offload(partial(table_set.take([twin])[0].check, thorough=True))
                return Table(table_set, ref)
    table_set, data = checkout.scratch(), await read_part(checkout.client, ref)
    require_room(checkout.env, table_set.path, len(data))
    with disk_errors(table_set.path):
        await checkout.env.offload(partial(table_set.path_of(ref).write_bytes, data))
    return Table(table_set, ref)


async def imported_by(checkout: Checkout, commit: int, start: bytes, end: bytes) -> AsyncGenerator[Changes, None]:
    """The records in [start, end) that a bulk import wrote, in key order. Only its snapshot holds them."""

    def snapshot_in(head: Head) -> SnapshotRef:
        for snapshot in head.index.snapshots:
            if snapshot.reset_commit == commit:
                return snapshot
        raise history_gone(head, commit)

    async def opened(ref: PartRef, head: Head) -> Table:
        snapshot_in(head)
        return await open_part(checkout, ref.at_version(commit))

    head = await checkout.head()
    manifest = await replanning(checkout, lambda head: read_manifest(checkout.client, snapshot_in(head)), head)
    for ref in manifest.parts:
        if ref.imported and not ref.version and ref.first < end and ref.last >= start:
            for batch in (await replanning(checkout, partial(opened, ref), head)).stream(start, end):
                yield select(batch, [version == commit for version in batch.versions])
                await asyncio.sleep(0)
