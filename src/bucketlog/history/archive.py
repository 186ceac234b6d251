"""Fetches the kept history, as little of it as a question needs, while merging and collection move it about."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import Final, TypeVar

from bucketlog.bucket.client import REQUEST_TIMEOUT_S
from bucketlog.bucket.interface import Fetched
from bucketlog.checkout import Checkout
from bucketlog.errors import Corrupt
from bucketlog.history import reading
from bucketlog.history.footing import Footing
from bucketlog.local.merge import select
from bucketlog.local.table import Table
from bucketlog.protocol import names
from bucketlog.protocol.documents import key_range
from bucketlog.protocol.frames import Frame, Note, key_mark
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import Manifest, PartRef, reaching
from bucketlog.protocol.outlines import Outline, SegmentOutline
from bucketlog.protocol.records import Changes, shared_prefix
from bucketlog.protocol.segments import SegmentRef, decode_outline
from bucketlog.snapshots.scratch_tables import ScratchTables
from bucketlog.stored_log.rounds import read_segment
from bucketlog.stored_log.snapshots import read_manifest
from bucketlog.tasks import run_each

T = TypeVar("T")

_FEW_KEYS: Final = 32
_KEPT_SEGMENT_BYTES: Final = 32 << 20
_KEPT_S: Final = 10.0  # after the last question
_OUTLINES_AHEAD: Final = 8
_ROUNDS_PER_TURN: Final = 2048


class Wanted:
    """The users' keys, and the author, that a reader asks about. Each `may_` test is False only if it is sure."""

    def __init__(self, keys: tuple[bytes, bytes] | None = None, author: str = "") -> None:
        self.is_narrow = keys not in (None, key_range())
        self.start, self.end = keys or key_range()
        self.author = author
        self._prefix = shared_prefix(self.start, self.end)
        self._marks: dict[bytes, bytes] = {}

    @classmethod
    def of(cls, sorted_keys: Sequence[bytes], author: str = "") -> "Wanted":
        wanted = cls((sorted_keys[0], sorted_keys[-1] + b"\0"), author)
        if len(sorted_keys) <= _FEW_KEYS:
            wanted._marks = {key: key_mark(key) for key in sorted_keys}
        return wanted

    def may_be_in_segment(self, outline: SegmentOutline) -> bool:
        return any(self.author in author for author in outline.authors) and any(map(self._may_be_in, outline.keys))

    def may_be_in_frame(self, frame: Frame) -> bool:
        if frame.is_reset:
            return True
        if self._marks:
            return any(frame.may_change(mark) and frame.may_change_under(key) for key, mark in self._marks.items())
        return not self._prefix or frame.may_change_under(self._prefix)

    def may_be_attached(self, note: Note) -> bool:
        return self.author in note.author and (note.outline is None or self._may_be_in(note.outline.keys))

    def _may_be_in(self, outline: Outline) -> bool:
        if self._marks:
            return any(map(outline.may_hold, self._marks))
        return not self.is_narrow or outline.may_reach(self.start, self.end)


class Archive:
    """Fetches the log's history. It keeps that for the next question, but only briefly, since it may be erased."""

    head: Head  # once refreshed

    def __init__(self, checkout: Checkout, head: Head | None = None, *, keeps: bool = True) -> None:
        """Without `keeps` it is for one pass, and holds nothing between its steps but a few outlines."""
        self.checkout = checkout
        self.footing = Footing(checkout)
        if head:
            self.head = head
        self._keeps = keeps
        self._asked_at: float | None = None
        self._timer: asyncio.TimerHandle | None = None
        self.forget()

    def forget(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._segments: dict[SegmentRef, list[Frame]] = {}  # the longest unused first
        self._outlines: dict[str, SegmentOutline | None] = {}
        self._manifests: dict[str, Manifest] = {}
        self._scratch: ScratchTables | None = None

    async def refresh(self, commit: int | None = None, max_staleness_s: float = 0) -> Head:
        """Read `head`, unless one that was read within that time tells of the commit and of the same history."""
        now, header = self.checkout.env.now(), self.checkout.health.header
        kept_from = None if self._asked_at is None else self.head.index.history_round
        is_fresh = self._asked_at is not None and now - self._asked_at < max_staleness_s
        if not (
            is_fresh and header and header.history_round == kept_from and (commit or 0) <= self.head.position.commit
        ):
            head = await self.checkout.head()
            await self.footing.require(head.position)
            self.head, self._asked_at = head, now
            if self.head.index.history_round != kept_from:
                self.forget()
        return self.head

    async def replanning(self, work: Callable[[], Awaitable[T]]) -> T:
        """Run `work` again, with a newer `head`, whenever an object that it needs seems to be gone."""

        async def work_at(head: Head) -> T:
            await self.footing.require(head.position)
            if head.position.round > self.head.position.round:
                self.head = head
            result = await work()
            await self.footing.require()  # it may have read the local copy
            return result

        if self._timer:
            self._timer.cancel()
        try:
            return await reading.replanning(self.checkout, work_at, self.head)
        finally:
            if self._timer:
                self._timer.cancel()
            if self._keeps:
                self._timer = asyncio.get_running_loop().call_later(_KEPT_S, self.forget)
            else:
                self._segments, self._scratch = {}, None

    async def round_of(self, commit: int) -> Frame:
        after, through = reading.round_before(self.head, commit), reading.round_after(self.head, commit)
        async with aclosing(self.rounds(after, through, Wanted())) as frames:
            async for frame in frames:
                if reading.first_commit(frame) <= commit <= frame.commit:
                    return frame
        raise reading.history_gone(self.head, commit)

    async def rounds(
        self, after: int, through: int, wanted: Wanted, *, backwards: bool = False, replans: bool = True
    ) -> AsyncGenerator[Frame, None]:
        """Those in (after, through] that may hold what is wanted. Raises `HistoryGone` where they are not kept.

        Turn `replans` off inside `replanning`.
        """
        while after < through:
            next_run = partial(self._run_at, after + 1, through, wanted, backwards)
            first, last, frames = await (self.replanning(next_run) if replans else next_run())
            for frame in reversed(frames) if backwards else frames:
                if frame.round % _ROUNDS_PER_TURN == 0:  # a long search must not hold up other tasks
                    await asyncio.sleep(0)
                if after < frame.round <= through and wanted.may_be_in_frame(frame):
                    yield frame
            after, through = (after, first - 1) if backwards else (last, through)

    async def _run_at(self, first: int, last: int, wanted: Wanted, backwards: bool) -> tuple[int, int, list[Frame]]:
        """The first and last rounds of the run that comes next, and its frames unless none can be wanted."""
        head, round = self.head, last if backwards else first
        if head.frames and round >= head.frames[0].round:
            return head.frames[0].round, head.position.round, head.frames
        ahead = [ref for ref in head.index.segments if ref.first_round <= last and ref.last_round >= first]
        ahead = ahead[::-1] if backwards else ahead
        if not (ahead and (ref := ahead[0]).first_round <= round <= ref.last_round):
            raise reading.history_gone(head, head.index.snapshots[0].commit - 1)
        if (wanted.is_narrow or wanted.author) and ref not in self._segments:
            if ref.key not in self._outlines:  # the further a search has gone, the further it is likely to go
                await run_each(ahead[: min(len(self._outlines) + 1, _OUTLINES_AHEAD)], self._read_outline)
            if (outline := self._outlines.get(ref.key)) and not wanted.may_be_in_segment(outline):
                return ref.first_round, ref.last_round, []
        frames = self._segments.pop(ref, None) or await read_segment(self.checkout.client, self.checkout.store_id, ref)
        self._segments[ref] = frames
        while sum(kept.size for kept in self._segments) > _KEPT_SEGMENT_BYTES:
            del self._segments[next(iter(self._segments))]
        return ref.first_round, ref.last_round, frames

    async def _read_outline(self, ref: SegmentRef) -> None:
        """It asks once. Whatever goes wrong, the segment itself will tell."""
        checkout, outline = self.checkout, None
        if ref.size >= checkout.env.tuning.outlined_bytes:
            reply = await checkout.bucket.get(names.outline_of(ref.key), timeout_s=REQUEST_TIMEOUT_S)
            with suppress(Corrupt):
                outline = decode_outline(ref, checkout.store_id, reply.body) if isinstance(reply, Fetched) else None
        self._outlines[ref.key] = outline

    async def manifest_of(self, snapshot: SnapshotRef) -> Manifest:
        if (manifest := self._manifests.get(snapshot.key)) is None:
            manifest = self._manifests[snapshot.key] = await read_manifest(self.checkout.client, snapshot)
        return manifest

    async def open(self, refs: Sequence[PartRef], only_for: Sequence[bytes] = ()) -> list[Table]:
        """Whole, or `only_for` gets of some sorted keys."""
        self._scratch = self._scratch or ScratchTables(self.checkout)
        return await (self._scratch.open_for(refs, only_for) if only_for else self._scratch.open(refs))

    async def imported_by(self, commit: int, start: bytes, end: bytes) -> AsyncGenerator[Changes, None]:
        """The records in [start, end) that a bulk import wrote, in key order. Only its snapshot holds them."""

        def snapshot() -> SnapshotRef:
            for snapshot in self.head.index.snapshots:
                if snapshot.reset_commit == commit:
                    return snapshot
            raise reading.history_gone(self.head, commit)

        async def opened(ref: PartRef) -> Table:
            snapshot()
            return (await self.open([ref.at_version(commit)]))[0]

        for ref in reaching((await self.replanning(lambda: self.manifest_of(snapshot()))).tables, start, end):
            if ref.imported and not ref.version:
                for batch in (await self.replanning(partial(opened, ref))).stream(start, end):
                    yield select(batch, [version == commit for version in batch.versions])
                    await asyncio.sleep(0)
