"""The records of a narrow checkout: its copy, under thin rounds. It answers only within their reach."""

from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Final, cast

from msgspec.structs import replace

from bucketlog.local.holding import Outside
from bucketlog.local.merge import Stream
from bucketlog.local.owed import Owed
from bucketlog.local.table import Table
from bucketlog.local.tail import Layer, Versioned, with_indexed
from bucketlog.local.thin import Reach, Stretch, ThinState
from bucketlog.local.view import LocalView
from bucketlog.protocol.frames import Frame
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import Changes, Entry
from bucketlog.protocol.sections import MARK_BYTES, Hashed, Lacking, ThinRound, rounds_to_fetch

if TYPE_CHECKING:
    from bucketlog.local.pins import Pins

_MOST_KEYS_ELSEWHERE: Final = 20  # in one read. Each is sought in every round's hashes, and may cost a request


class Elsewhere:
    """Single keys outside the channel: an older view of all records, and the hashes of every key changed since."""

    def __init__(self, under: LocalView, rounds: list[ThinRound], through: Position) -> None:
        self.under, self._rounds, self._through = under, rounds, through
        self.frames: dict[int, Frame] = {}  # by round, each checked against its hashes' mark

    def find(self, key: bytes) -> Versioned | ThinRound | Lacking | None:
        """Its last change, or None if it has had none. Otherwise the round whose frame it lacks, or `Lacking.HEAD`."""
        if (suspects := rounds_to_fetch(key, self._rounds, self.under.position, self._through)) is None:
            return Lacking.HEAD
        for each in reversed(suspects):
            if cast(Hashed, each.body).may_attach(key):
                return Lacking.HEAD
            if (frame := self.frames.get(each.round)) is None:
                return each
            if change := frame.last_inline_change(key):
                return change
        return None


class ThinView(LocalView):
    """Any other read raises `Outside`, or waits, until it is given `elsewhere`, or a `wide` view of its position."""

    is_thin = True

    def __init__(
        self, under: LocalView, state: ThinState, boot_id: str, reach: Reach, changed: Sequence[Layer], marks: bytes
    ) -> None:
        is_stamped = under.status.confirmed_at is not None and state.boot_id == boot_id
        stamp = state.confirmed_at if is_stamped else None
        status = replace(under.status, position=state.position, etag="", vouched=None)
        status = replace(status, confirmed_at=stamp, confirmed_wall=state.confirmed_wall)
        super().__init__(status, under.tables, [*under.layers, *changed])
        self.under, self.state, self.reach, self.changed = under, state, reach, changed
        self.marks = marks  # of each round after the copy's
        self.elsewhere: Elsewhere | None = None
        self.wide: LocalView | None = None

    @classmethod
    def of(
        cls, under: LocalView, state: ThinState, boot_id: str, earlier: "ThinView | None", added: Stretch | None
    ) -> "ThinView":
        """`added` are the rounds since `earlier`, which lies on the same position, or else since `under`."""
        reaches, changed, marks = ([earlier.reach], earlier.changed, earlier.marks) if earlier else ([], [], b"")
        if added:
            reaches, changed = [*reaches, added.reach], with_indexed(changed, added.changes)
            marks += added.marks[MARK_BYTES:]
        return cls(under, state, boot_id, Reach.common(reaches), changed, marks)

    def has_round(self, owed: Owed) -> bool:
        at = MARK_BYTES * (owed.round - self.under.position.round - 1)
        return at < 0 or (at < len(self.marks) and not owed.is_contradicted_by(self.marks[at : at + MARK_BYTES]))

    def always_holds(self, start: bytes, end: bytes) -> bool:
        return super().always_holds(start, end) and self.reach.covers(start, end)

    def speaks_for(self, key: bytes) -> bool:
        return self.reach.holds(key)

    def get(
        self, key: bytes, last_blocks: dict[Table, Changes] | None = None, among: Sequence[bytes] = ()
    ) -> Entry | None:
        if self.reach.holds(key):
            return super().get(key, last_blocks, among)
        while self.wide is None and len(among) <= _MOST_KEYS_ELSEWHERE:
            found = elsewhere.find(key) if (elsewhere := self.elsewhere) else Lacking.SECTION
            if elsewhere and found is None:
                return elsewhere.under.get(key)
            if isinstance(found, tuple):
                return None if found[0] is None else (found[0], found[1])
            self._wait_or_raise(key, found.round if isinstance(found, ThinRound) else found)
        return self._widened().get(key, last_blocks, among)

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        if start >= end or self.reach.covers(start, end):
            return super().stream(start, end, reverse)
        return _LateStream(lambda: self._widened().stream(start, end, reverse))

    async def fetch(self, start: bytes, end: bytes, reverse: bool, limit: int | None, pins: "Pins") -> None:
        if start >= end or self.reach.covers(start, end):
            return await super().fetch(start, end, reverse, limit, pins)
        await (await self.fetching(self._widened)).fetch(start, end, reverse, limit, pins)

    async def fetch_filters(self, start: bytes, end: bytes) -> None:
        await super().fetch_filters(start, end)
        if self.wide:
            await self.wide.fetch_filters(start, end)

    def _widened(self) -> LocalView:
        while self.wide is None:
            self._wait_or_raise()
        return self.wide

    def _wait_or_raise(self, key: bytes | None = None, step: object = None) -> None:
        waiting = holding.waiting if (holding := self.tables.holding) else None
        if not (waiting and waiting.wait_for(Outside(self, key, step))):
            raise Outside(self, key, step)


class _LateStream(Iterator[Changes]):
    """Not a generator, which after a failure would seem to have no more records."""

    def __init__(self, start: Callable[[], Stream]) -> None:
        self._start = start
        self._batches: Stream | None = None

    def __next__(self) -> Changes:
        self._batches = self._batches or self._start()
        return next(self._batches)
