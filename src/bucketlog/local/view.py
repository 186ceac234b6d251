"""Reads records through the stack: the tail's layers, then runs, then parts."""

import asyncio
import math
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from copy import copy
from functools import partial
from itertools import chain, pairwise, starmap
from typing import TYPE_CHECKING, TypeVar, cast

from bucketlog.errors import Error
from bucketlog.local.disk import damaged
from bucketlog.local.holding import Holding, KeyRange, Miss, Need, Remote, lost_piece
from bucketlog.local.merge import Stream, merge, newest_by_key, without_deletions
from bucketlog.local.owed import Owed
from bucketlog.local.state import CopyStatus
from bucketlog.local.table import Kept, Table
from bucketlog.local.table_writer import records_digest
from bucketlog.local.tail import AnyLayer
from bucketlog.protocol.manifest import reaching, total_digest
from bucketlog.protocol.records import END, Changes, Entry, Row, Writes, digest_bytes, record_hash
from bucketlog.protocol.tables import passing

if TYPE_CHECKING:
    from bucketlog.local.pins import Pins
    from bucketlog.local.remote_attachments import RemoteAttachment

T = TypeVar("T")
Columns = tuple[list[bytes], list[bytes], list[int]]  # keys, values, versions

_LONG_FRONT = 256
_MOST_FRONTS = 1024
_MOST_PASSES = 4
_KEYS_PER_FETCH = 20_000
_RECORDS_PER_STEP, _MOST_STEPS = 128, 400  # a scan fetches further ahead, in steps, the more it has given


class Level:
    """Tables in key order that do not overlap: the parts, a run, or the pieces of a snapshot's layer."""

    def __init__(self, tables: Sequence[Table]) -> None:
        self.tables = tables
        self._firsts = [table.ref.first for table in tables]

    @property
    def count(self) -> int:
        return sum(table.ref.count for table in self.tables)

    def table_for(self, key: bytes) -> Table | None:
        at = bisect_right(self._firsts, key)
        return table if at and key <= (table := self.tables[at - 1]).ref.last else None

    def within(self, start: bytes, end: bytes, reverse: bool = False) -> Sequence[Table]:
        at = bisect_right(self._firsts, start)
        tables = self.tables[at - (at and start <= self.tables[at - 1].ref.last) : bisect_left(self._firsts, end)]
        return tables[::-1] if reverse else tables

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        return chain.from_iterable(each.stream(start, end, reverse) for each in self.within(start, end, reverse))


def levels_of(runs: Sequence[Table]) -> list[Level]:
    """Oldest first. Neighbours whose keys follow one another hide nothing of each other, so they are read as one."""
    starts = [at for at, run in enumerate(runs) if not at or run.ref.first <= runs[at - 1].ref.last]
    return [Level(runs[start:end]) for start, end in pairwise([*starts, len(runs)])]


class Tables:
    """Parts in key order, under runs from oldest to newest. A layer's tables are consecutive runs, in key order."""

    def __init__(self, parts: Sequence[Table], runs: Sequence[Table] = (), *, holding: Holding | None = None) -> None:
        self.holding = holding  # None unless they are read on demand
        self.parts = parts
        self.runs = runs
        self._base = Level(parts)
        self.levels = levels_of(runs)
        self._kept = Kept()
        self._fronts: dict[tuple[bytes, bytes, bool], tuple[bytes, bytes]] = {}  # ranges, less their deleted fronts

    @property
    def digest(self) -> bytes:
        return total_digest(table.ref for table in (*self.parts, *self.runs))

    @property
    def size(self) -> int:
        return sum(table.ref.size for table in (*self.parts, *self.runs))

    def most_bytes_within(self, start: bytes, end: bytes) -> int:
        return sum(ref.size for ref in reaching((table.ref for table in (*self.parts, *self.runs)), start, end))

    def remote_bytes_within(self, start: bytes, end: bytes) -> int:
        """Closer than `most_bytes_within`, but it needs the tables' indexes."""
        tables = (table for level in (self._base, *self.levels) for table in level.within(start, end))
        return sum(table.remote_bytes_within(start, end) for table in tables)

    def _candidates(self, key: bytes) -> Iterator[Table]:
        """The tables that may hold the key, newest first."""
        if runs := [run for level in self.levels if (run := level.table_for(key))]:
            for number in reversed(passing([run.filter for run in runs], key)):
                yield runs[number]
        if part := self._base.table_for(key):
            yield part

    def get(self, key: bytes, last_blocks: dict[Table, Changes] | None = None) -> Entry | None:
        """With `last_blocks`, a series of nearby keys decodes each block once."""
        for table in self._candidates(key):
            block = last_blocks.get(table) if last_blocks else None
            if block is None or not block.keys[0] <= key <= block.keys[-1]:
                if (block := table.block_for(key, self._kept, last_blocks is None)) is None:
                    continue
                if last_blocks is not None:
                    last_blocks[table] = block
            at = bisect_left(block.keys, key)
            if at < len(block.keys) and block.keys[at] == key:
                value = block.values[at]
                return None if value is None else (value, block.versions[at])
        return None

    def needed_for(self, need: Need) -> list[Table]:
        """Of a range, only the tables in which a scan begins."""
        if need.sorted_keys:
            keys = need.sorted_keys
            return [it for level in (self._base, *self.levels) for it in level.within(keys[0], keys[-1] + b"\0")]
        levels = [level.within(*each, need.reverse) for level in (self._base, *self.levels) for each in need.ranges]
        return [tables[0] for tables in levels if tables]

    def streams(self, start: bytes, end: bytes, reverse: bool = False) -> list[Stream]:
        """Oldest first."""
        return [level.stream(start, end, reverse) for level in (self._base, *self.levels)]

    def stream(self, start: bytes, end: bytes, reverse: bool) -> Stream:
        """It may leave deletions out. Only the first scan passes a long front of them, such as a queue leaves."""
        scan, passed = (start, end, reverse), 0
        batches = merge(self.streams(*self._fronts.get(scan, (start, end)), reverse), reverse)
        for batch in batches:
            if any(batch.values):
                yield from chain([batch], batches)
            elif (passed := passed + len(batch.keys)) >= _LONG_FRONT:
                if len(self._fronts) >= _MOST_FRONTS:
                    self._fronts.clear()
                self._fronts[scan] = (start, batch.keys[0]) if reverse else (batch.keys[-1] + b"\0", end)


class LocalView:
    """The records at one position. It never changes, and its files stay for as long as it is referenced.

    One that is not whole fetches what a read lacks, or raises `Miss` on a thread that must not wait.
    """

    was_renewed = False  # its first tables were collected
    is_thin = False
    _unread: list[Error] | None = None

    def __init__(self, status: CopyStatus, tables: Tables, layers: Sequence[AnyLayer] = ()) -> None:
        self.status = status
        self.position = status.position
        self.tables = tables
        self.layers = layers

    @property
    def is_whole(self) -> bool:
        return self.tables.holding is None

    def always_holds(self, start: bytes, end: bytes) -> bool:
        return (holding := self.tables.holding) is None or holding.covers(start, end)

    def has_round(self, owed: Owed) -> bool:
        """A copy passes a saved round only once that is shown to be the same."""
        return self.position.round >= owed.round

    def speaks_for(self, key: bytes) -> bool:
        """Whether its tail has every change to the key."""
        return True

    async def fetching(self, read: Callable[[], T]) -> T:
        """On its checkout's loop: run a read of it until that misses nothing."""

        async def work() -> T:
            return read()

        holding = self.tables.holding
        return await holding.waiting.run(work) if holding and holding.waiting else read()

    async def fetch(self, start: bytes, end: bytes, reverse: bool, limit: int | None, pins: "Pins") -> None:
        """All that such a scan reads, unless the cache would drop its first records to make room for more."""
        if (holding := self.tables.holding) is None or holding.covers(start, end):
            return
        for _ in range(_MOST_PASSES):
            tables, stream = self.tables, _ResumingStream(self, holding, start, end, reverse)
            records_left, bytes_left = math.inf if limit is None else limit, holding.cache.env.tuning.fetched_bytes // 2
            step = partial(pins.keeping, partial(next, stream, None))
            while records_left > 0 and bytes_left > 0 and (batch := await self.fetching(step)):
                records_left -= len(batch.keys)
                bytes_left -= Writes(batch.keys, batch.values).size()
                await asyncio.sleep(0)
            is_enough = records_left > 0 or not stream.was_resumed  # an unbroken one may read further past the limit
            if is_enough and tables is self.tables:
                return

    async def fetch_filters(self, start: bytes, end: bytes) -> None:
        """What a `get` in that range reads beside all that a scan of it does. Attachments keep theirs in memory."""
        if (holding := self.tables.holding) and not holding.covers(start, end):
            await self.fetching(partial(self._read_filters, (start, end)))

    def _read_filters(self, keys: KeyRange) -> None:
        try:
            for attachment in self._attachments():
                attachment.filter_for(keys)
        except Miss as miss:
            if not self._wait_for(miss, Need(filtered=keys), keys):
                raise
            self._read_filters(keys)

    def _attachments(self) -> "list[RemoteAttachment]":
        return [each for layer in self.layers for each in getattr(layer, "attachments", ())]

    def get(
        self, key: bytes, last_blocks: dict[Table, Changes] | None = None, among: Sequence[bytes] = ()
    ) -> Entry | None:
        """`among` are sorted keys that are being read with it, and are fetched with it."""
        tables = self.tables  # before the layers, which a renewal changes first
        try:
            for layer in reversed(self.layers):
                if change := layer.find(key):
                    value, version = change
                    return None if value is None else (value, version)
            return tables.get(key, last_blocks)
        except Miss as miss:
            at = bisect_left(among, key)
            if not self._wait_for(miss, Need(sorted({key, *among[at : at + _KEYS_PER_FETCH]})), (key, key + b"\0")):
                raise
        return self.get(key, last_blocks, among)

    def get_many(self, sorted_keys: Iterable[bytes]) -> list[Entry | None]:
        last_blocks: dict[Table, Changes] = {}
        keys = list(sorted_keys)
        return [self.get(key, last_blocks, keys) for key in keys]

    def remote_bytes_within(self, start: bytes, end: bytes) -> int:
        """What a scan reads of the snapshot's files. To tell, it fetches only pieces of their indexes."""
        try:
            return self.tables.remote_bytes_within(start, end)
        except Miss as miss:
            miss.piece = None  # this need must not grow, as a scan's does
            if not self._wait_for(miss, Need(ranges=[(start, end)], size=0), (start, end)):
                raise
        return self.remote_bytes_within(start, end)

    def _wait_for(self, miss: Miss, need: Need, keys: KeyRange) -> bool:
        """False if the caller must pass the miss on. Raised here, it would be in a cycle, and keep these files."""
        if (holding := self.tables.holding) is None:
            return False
        if holding.covers(*keys):
            raise lost_piece(miss.source.key) from miss
        need = need._replace(sorted_keys=[key for key in need.sorted_keys if not holding.covers(key, key + b"\0")])
        attachments = self._attachments() if need.size else []
        miss.sources = list(
            dict.fromkeys([miss.source, *cast(list[Remote], self.tables.needed_for(need)), *attachments])
        )
        miss.need, miss.view, miss.snapshot = need, self, holding.snapshot
        try:
            if holding.waiting and holding.waiting.wait_for(miss):
                return True
        except Error as error:
            self._note_unread(error)
            raise
        self._note_unread(miss)
        return False

    def _note_unread(self, error: Error) -> None:
        if self._unread is not None:
            self._unread.append(error)

    @contextmanager
    def requiring_all_reads(self) -> Iterator["LocalView"]:
        """The same view, for a user's function. If a read of it goes without its records, the block fails.

        That holds even if the function catches the error, and goes on as though they were absent.
        """
        view, unread = copy(self), list[Error]()
        view._unread = unread
        try:
            try:
                yield view
            except Exception:
                if not unread:
                    raise
            if unread:
                raise unread[0]
        finally:
            view._unread = None
            unread.clear()  # their tracebacks refer to this frame

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        """After a `Miss` it can be read on, from where it was."""
        if holding := self.tables.holding:
            return _ResumingStream(self, holding, start, end, reverse)
        return self._stream(start, end, reverse)

    def _stream(self, start: bytes, end: bytes, reverse: bool) -> Stream:
        tables = self.tables  # as in `get`
        layers = (layer.stream(start, end, reverse) for layer in self.layers)
        return without_deletions(merge([tables.stream(start, end, reverse), *layers], reverse))

    def batches(self, start: bytes, end: bytes, reverse: bool = False) -> Iterator[Columns]:
        """The records in [start, end), in the order asked for, as non-empty columns that the caller may keep."""
        return map(_reversed_columns if reverse else _columns, self.stream(start, end, reverse))

    def search(self, start: bytes, end: bytes, is_wanted: Callable[[bytes], object]) -> Iterator[tuple[bytes, bytes]]:
        """Every key in the range whose value passes the test, and some with values that they had before. In no order.

        The test is also given whole blocks, and must pass any bytes that hold a value which passes.
        """
        tables = reversed([*self.tables.parts, *self.tables.runs])
        streams = [layer.stream(start, end, reverse=True) for layer in reversed(self.layers)]
        streams += (table.blocks_where(start, end, is_wanted) for table in tables)
        for batch in chain(*streams) if self.is_whole else self.stream(start, end, reverse=True):
            for key, value in zip(batch.keys, batch.values, strict=True):
                if value and start <= key < end and is_wanted(value):
                    yield key, value

    def scan(self, start: bytes, end: bytes, reverse: bool = False) -> Iterator[Row]:
        return cast(Iterator[Row], chain.from_iterable(starmap(zip, self.batches(start, end, reverse))))


class _ResumingStream(Iterator[Changes]):
    """Not a generator, which after a failure would seem to have no more records."""

    def __init__(self, view: LocalView, holding: Holding, start: bytes, end: bytes, reverse: bool) -> None:
        self._view = view
        self._unread = start, end
        self._reverse = reverse
        self._batches: Stream | None = None
        self._step_bytes = holding.cache.env.tuning.fetch_ahead_bytes
        self._given = 0
        self.was_resumed = False

    def __next__(self) -> Changes:
        (start, end), reverse = self._unread, self._reverse
        while start < end:
            batches, self._batches = self._batches or self._view._stream(start, end, reverse), None
            try:
                batch = next(batches)
            except Miss as miss:
                self.was_resumed = True
                size = self._step_bytes * min(_MOST_STEPS, 1 + self._given // _RECORDS_PER_STEP)
                if not self._view._wait_for(miss, Need((), [self._unread], reverse, size), self._unread):
                    raise
            else:
                self._unread = (start, batch.keys[0]) if reverse else (batch.keys[-1] + b"\0", end)
                self._given += len(batch.keys)
                self._batches = batches
                return batch
        raise StopIteration


def _columns(batch: Changes) -> Columns:
    return batch.keys, cast("list[bytes]", batch.values), batch.versions


def _reversed_columns(batch: Changes) -> Columns:
    return batch.keys[::-1], cast("list[bytes]", batch.values[::-1]), batch.versions[::-1]


def digest_of(view: LocalView) -> bytes:
    """The state digest, from the records themselves. Slow: it reads every one."""
    return digest_bytes(sum(map(records_digest, view.stream(b"", END))))


def digest_after(view: LocalView, digest_before: bytes, changes: Changes) -> bytes:
    """What the digest becomes when the changes are applied to the view's records."""
    total, changes = int.from_bytes(digest_before), newest_by_key(changes)
    olds = view.get_many(changes.keys)
    for key, value, version, old in zip(changes.keys, changes.values, changes.versions, olds, strict=True):
        total += 0 if value is None else record_hash(key, value, version)
        total -= record_hash(key, *old) if old else 0
    return digest_bytes(total)


def require_digest(found: bytes, expected: bytes) -> None:
    if found != expected:
        raise damaged("its records do not add up to the log's digest")
