"""The records of a narrow checkout: its copy, under thin rounds. It answers only within their reach."""

from collections.abc import Callable, Iterator, Sequence

from msgspec.structs import replace

from bucketlog.local.holding import Outside
from bucketlog.local.merge import Stream
from bucketlog.local.table import Table
from bucketlog.local.tail import Layer, with_indexed
from bucketlog.local.thin import Reach, Stretch, ThinState
from bucketlog.local.view import LocalView
from bucketlog.protocol.records import Changes, Entry


class ThinView(LocalView):
    """Any other read raises `Outside`, or waits, until the fetcher has given it a `wide` view of the same position."""

    def __init__(
        self, under: LocalView, state: ThinState, boot_id: str, reach: Reach, changed: Sequence[Layer]
    ) -> None:
        is_stamped = under.status.confirmed_at is not None and state.boot_id == boot_id
        stamp = state.confirmed_at if is_stamped else None
        status = replace(under.status, position=state.position, etag="", vouched=None)
        status = replace(status, confirmed_at=stamp, confirmed_wall=state.confirmed_wall)
        super().__init__(status, under.tables, [*under.layers, *changed])
        self.under, self.state, self.reach, self.changed = under, state, reach, changed
        self.wide: LocalView | None = None

    @classmethod
    def of(
        cls, under: LocalView, state: ThinState, boot_id: str, earlier: "ThinView | None", added: Stretch | None
    ) -> "ThinView":
        """`added` are the rounds since `earlier`, which lies on the same position, or else since `under`."""
        reaches, changed = ([earlier.reach], earlier.changed) if earlier else ([], [])
        if added:
            reaches, changed = [*reaches, added.reach], with_indexed(changed, added.changes)
        return cls(under, state, boot_id, Reach.common(reaches), changed)

    def always_holds(self, start: bytes, end: bytes) -> bool:
        return super().always_holds(start, end) and self.reach.covers(start, end)

    def speaks_for(self, key: bytes) -> bool:
        return self.reach.holds(key)

    def get(
        self, key: bytes, last_blocks: dict[Table, Changes] | None = None, among: Sequence[bytes] = ()
    ) -> Entry | None:
        if self.reach.holds(key):
            return super().get(key, last_blocks, among)
        return self._widened().get(key, last_blocks, among)

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        if start >= end or self.reach.covers(start, end):
            return super().stream(start, end, reverse)
        return _LateStream(lambda: self._widened().stream(start, end, reverse))

    async def fetch(self, start: bytes, end: bytes, reverse: bool, limit: int | None) -> None:
        if start >= end or self.reach.covers(start, end):
            return await super().fetch(start, end, reverse, limit)
        await (await self.fetching(self._widened)).fetch(start, end, reverse, limit)

    def _widened(self) -> LocalView:
        while self.wide is None:
            if not ((holding := self.tables.holding) and holding.waiting and holding.waiting.wait_for(Outside(self))):
                raise Outside(self)
        return self.wide


class _LateStream(Iterator[Changes]):
    """Not a generator, which after a failure would seem to have no more records."""

    def __init__(self, start: Callable[[], Stream]) -> None:
        self._start = start
        self._batches: Stream | None = None

    def __next__(self) -> Changes:
        self._batches = self._batches or self._start()
        return next(self._batches)
