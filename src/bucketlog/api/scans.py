"""The result of a scan, and the ways to read it. What only a question needs is imported on first use."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from functools import cached_property, partial
from itertools import chain, islice, repeat
from typing import TYPE_CHECKING, Any, TypeVar

from bucketlog.api.records import decode_as
from bucketlog.api.results import Group, Record
from bucketlog.errors import Error
from bucketlog.local.view import Columns
from bucketlog.protocol.documents import decode_value
from bucketlog.queries.endings import all_of

if TYPE_CHECKING:
    from bucketlog.queries.search import Source
    from bucketlog.queries.totals import Tally

T = TypeVar("T")

_RECORDS_BETWEEN_PAUSES = 1024
_STEPS_IN_A_TURN = 16  # a thread cannot be cancelled, so it is given only so much at once


class _Lookahead:
    """Passes over empty batches. What a thread finds waits here, so a cancelled wait for it loses nothing."""

    def __init__(self, batches: Iterator[Columns]) -> None:
        self.found: list[Columns] = []  # the next batch, once it is known
        self.has_ended = False
        self.was_taken_from = False
        self.records: Iterator[Record] = iter(())  # what is left of the last batch
        # A batch is kept inside the generator, so an interruption that would lose one also ends the scan.
        self._steps = all_of([None] for _ in map(self.found.extend, ([it] if it[0] else [] for it in batches)))
        self._lock = threading.RLock()

    @property
    def is_ready(self) -> bool:
        return bool(self.found) or self.has_ended

    def advance(self) -> None:
        with self._lock:
            for _ in range(_STEPS_IN_A_TURN):
                if self.is_ready:
                    return
                self.has_ended = not _take_steps(self._steps, 1)

    def has_more(self) -> bool:
        while not self.is_ready:
            self.advance()
        return bool(self.found)

    def batches(self) -> Iterator[list[Columns]]:
        while self.has_more():
            self.was_taken_from = True
            yield [self.found.pop()]

    def records_of(self, commit: int, lineage: str, type: Any, batch: Columns) -> Iterator[Record]:
        keys, values, versions = batch
        if type is None:
            decoded = decode_value(b"[" + b",".join(values) + b"]")
        else:
            decoded = [decode_as(type, key.decode(), value) for key, value in zip(keys, values, strict=True)]
        self.records = map(Record, map(bytes.decode, keys), decoded, versions, repeat(commit), repeat(lineage))
        return self.records


class Scan:
    """Records in key order, all from one commit. Read it once, with `for` or `async for`."""

    def __init__(
        self,
        batches: Iterator[Columns],
        commit: int,
        lineage: str,
        search: Callable[[], Source] | None = None,
        *,
        may_be_slow: bool = False,
        type: Any = None,
    ) -> None:
        """`search` finds the same records anew. If a batch `may_be_slow`, none is read here, or on an event loop."""
        self.commit = commit
        self.lineage = lineage
        self._search = search
        self._may_be_slow = may_be_slow
        self._fetch: Callable[[], Awaitable[None]] | None = None  # all of its records, in a checkout on demand
        self._ahead = _Lookahead(batches)
        if not may_be_slow:
            self._ahead.has_more()  # so that damage in a short range is met here, where the read can be retried
        self._batches = all_of(self._ahead.batches())
        self._records = all_of(map(partial(self._ahead.records_of, commit, lineage, type), self._batches))
        self._until_pause = _RECORDS_BETWEEN_PAUSES
        self._reader: object = None
        self._has_loop = False

    @cached_property
    def _source(self) -> Source:
        from bucketlog.queries.search import Listed

        return self._search() if self._search else Listed(self._batches)

    def _read_by(self, reader: T) -> T:
        """Any other would get only what this one has left."""
        if self._reader is not None and self._reader is not reader:
            raise Error("This scan has already been read, or was interrupted. Scan again.")
        self._reader = reader
        return reader

    def __bool__(self) -> bool:
        """Whether it found any record, however many have been read."""
        return self._ahead.was_taken_from or self._ahead.has_more()

    def __iter__(self) -> Iterator[Record]:
        return self._loop_over(self._records)

    def _loop_over(self, reader: T) -> T:
        """A second loop would get only what the first has left."""
        if self._has_loop and self._ahead.was_taken_from:
            raise Error("This scan has already been read. Scan again, or keep its iterator to read it in parts.")
        self._has_loop = True
        return self._read_by(reader)

    def __next__(self) -> Record:
        return next(self._read_by(self._records))

    def __aiter__(self) -> AsyncIterator[Record]:
        iter(self)
        return _AsyncRecords(self)

    async def __anext__(self) -> Record:
        records = self._read_by(self._records)
        if not self._until_pause:
            self._until_pause = _RECORDS_BETWEEN_PAUSES
            await asyncio.sleep(0)  # a long scan must not hold up renewals
        self._until_pause -= 1
        for record in self._ahead.records:
            return record
        await self._find_next_batch()
        for record in records:
            return record
        raise StopAsyncIteration

    @property
    def warnings(self) -> list[str]:
        """Once it has been read: each condition that nothing could meet, for lack of its field or of its type."""
        return self._source.warnings

    def keys(self) -> Iterator[str]:
        """The keys alone."""
        return self._read_by(all_of(map(bytes.decode, keys) for keys, _, _ in self._batches))

    def count(self) -> int:
        """How many records there are."""
        return self.group_by()[0].count

    def sum(self, field: str) -> Any:
        """The exact sum of the numbers in a field."""
        return self.group_by(sum=[field])[0].sum[field]

    def group_by(self, *fields: str, sum: str | Iterable[str] = ()) -> list[Group]:
        """A count for each value of the fields, in their order, with the sum of each field in `sum`."""
        tally = self._tally(fields, sum)
        while _take_steps(tally.steps):
            pass
        return self._groups(tally)

    def raw_batches(self) -> Iterator[Columns]:
        """Columns of UTF-8 keys, compact JSON values and versions: the fastest way through many records."""
        return self._loop_over(self._batches)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """The records as a table, for DuckDB, Polars and pyarrow. Each call gives them all, as DuckDB asks twice."""
        from bucketlog.queries.arrow import arrow_stream

        return arrow_stream(self._repeatable_source, requested_schema)

    @cached_property
    def _repeatable_source(self) -> Source:
        from bucketlog.queries.search import Listed

        return self._source if self._search else Listed(list(self._read_by(chain(self._batches))))

    async def _find_next_batch(self) -> None:
        while self._may_be_slow and not self._ahead.is_ready:
            await self._source.env.offload(self._ahead.advance)

    async def _raw_batches_aside(self) -> AsyncIterator[Columns]:
        batches = self.raw_batches()
        await self._find_next_batch()
        for batch in batches:
            yield batch
            await self._find_next_batch()

    async def _group_by_aside(self, fields: Iterable[str], sum: str | Iterable[str]) -> list[Group]:
        tally, offload = self._tally(fields, sum), self._source.env.offload

        def take_turn() -> list[Group] | None:
            return None if _take_steps(tally.steps) else self._groups(tally)

        while (groups := await offload(take_turn)) is None:
            pass
        return groups

    def _tally(self, fields: Iterable[str], sum: str | Iterable[str]) -> Tally:
        from bucketlog.queries.totals import Tally

        return self._read_by(Tally(self._source, fields, [sum] if isinstance(sum, str) else sum))

    def _groups(self, tally: Tally) -> list[Group]:
        return [
            Group(group=values, count=count, sum=sums, commit=self.commit, lineage=self.lineage)
            for values, count, sums in tally.groups()
        ]


class _AsyncRecords(AsyncIterator[Record]):
    def __init__(self, scan: Scan) -> None:
        self._scan = scan

    async def __anext__(self) -> Record:
        return await anext(self._scan)


def _take_steps(steps: Iterator[object], count: int = _STEPS_IN_A_TURN) -> bool:
    """False once they have run out."""
    return len(list(islice(steps, count))) == count
