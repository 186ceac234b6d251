"""Finds commits in the log that one `head` lists, and reads what their rounds changed."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from bucketlog.bucket.client import Missing, Retry
from bucketlog.checkout import Checkout
from bucketlog.errors import HistoryGone, InvalidInput
from bucketlog.protocol.frames import NO_WRITES, Frame, Note, Verdict, attachment_payload
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import Lineage
from bucketlog.protocol.records import Changes
from bucketlog.tasks import retrieve_failure, stop

T = TypeVar("T")

_REPLANS = 8
_UNATTENDED_S = 10.0
_ROUNDS_PER_TURN = 256


class Resumable(Generic[T]):
    """Reads batches from a generator that `start` can make again from wherever the last one stopped."""

    def __init__(self, start: Callable[[], AsyncGenerator[T, None]]) -> None:
        self._start_again, self._batches = start, start()
        self._was_cut_short = False
        self._reading: asyncio.Task[T | None] | None = None
        self._giving_up: asyncio.TimerHandle | None = None

    async def next_batch(self) -> T | None:
        """None at the end. A call that fails or is cancelled loses nothing: the next goes on from the same place.

        A caller whose every call is shorter than a request would get nowhere, so after the first, its reads outlive it.
        """
        try:
            return await (self._join_read() if self._was_cut_short else self._read_batch())
        except asyncio.CancelledError:
            self._was_cut_short = True
            raise

    async def _join_read(self) -> T | None:
        if self._giving_up:
            self._giving_up.cancel()
        if self._reading and self._reading.cancelling():
            await asyncio.wait([self._reading])
        reading = self._reading
        if reading is None or reading.cancelled():
            reading = self._reading = asyncio.create_task(self._read_batch())
            reading.add_done_callback(retrieve_failure)
        try:
            await asyncio.wait([reading])
        except asyncio.CancelledError:
            self._giving_up = asyncio.get_running_loop().call_later(_UNATTENDED_S, reading.cancel)
            raise
        self._reading = None
        return reading.result()

    async def _read_batch(self) -> T | None:
        try:
            return await anext(self._batches, None)
        except BaseException:
            self._batches = self._start_again()
            raise

    async def close(self) -> None:
        await stop(self._reading)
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
        raise not_made(commit, head.position.commit)


def not_made(commit: int, newest: int) -> InvalidInput:
    return InvalidInput(f"There is no commit {commit}: the newest is {newest}.")


def history_gone(head: Head, commit: int) -> HistoryGone:
    earlier = ", ".join(f"{each.first_commit} to {each.last_commit}" for each in head.index.earlier)
    return HistoryGone(
        f"The bucket no longer keeps the history at commit {commit}. "
        f"Go on after commit {head.index.snapshots[0].commit} or a later one, or read the records as they are now."
        + f" This backup can also show the records at commits {earlier}, with --at."
        * bool(earlier)
    )


class DroppedHistory(NamedTuple):
    """The newest commit that the bucket no longer keeps, and a time by which it had been made."""

    commit: int
    time: float

    @classmethod
    def of(cls, head: Head) -> "DroppedHistory | None":
        """None if every commit is kept."""
        oldest = head.index.snapshots[0]
        started = lineage_started_by(head, oldest.reset_commit)
        last = started.fork if started and started.fork else oldest.position
        return cls(last.commit, oldest.position.time) if oldest.position.commit else None

    def __str__(self) -> str:
        when = datetime.fromtimestamp(self.time, UTC)
        return f"The bucket no longer keeps the history through commit {self.commit}, or {when:%Y-%m-%dT%H:%M:%SZ}"

    def error(self) -> HistoryGone:
        return HistoryGone(
            f"{self}, which may hold commits that were asked for",
            advice=f"To list only those that are kept, give `--after {self.commit}`, or after={self.commit}.",
        )


async def changes_in(checkout: Checkout, frame: Frame, is_read: Callable[[int, Note], bool] | None = None) -> Changes:
    """What the round's own commits wrote. A reset has none: it only carries changes from earlier rounds.

    `is_read` is given a commit's number and note, and may leave out its attachment.
    """
    if frame.is_reset:
        return Changes()
    if frame.round % _ROUNDS_PER_TURN == 0:  # a long read of history must not hold up renewals
        await asyncio.sleep(0)
    if not frame.has_attachments:
        return frame.changes({})
    payloads = dict.fromkeys(frame.attachment_keys(), NO_WRITES)
    keys = [
        note.attachment for at, note in frame.commit_notes() if note.attachment and (not is_read or is_read(at, note))
    ]
    held = None
    with checkout.noting_damage():
        held = checkout.local.attachments([frame]) if keys else None
    try:
        for key in keys:
            decode = partial(attachment_payload, checkout.store_id)
            payloads[key] = held[key] if held else await checkout.client.read(key, decode)
        return frame.changes(payloads)
    except Missing:
        head = await checkout.head()
        if frame.round <= head.index.snapshots[0].position.round:
            raise history_gone(head, frame.commit) from None
        raise
