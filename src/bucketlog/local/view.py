"""Reads records through the stack: the tail's layers, then runs, then parts."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain, pairwise, starmap
from typing import cast

from bucketlog.local.disk import damaged
from bucketlog.local.merge import Stream, merge, newest_by_key, without_deletions
from bucketlog.local.state import CopyStatus
from bucketlog.local.table import Kept, Table
from bucketlog.local.table_writer import records_digest
from bucketlog.local.tail import AnyLayer
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.records import END, Changes, Entry, Row, digest_bytes, record_hash
from bucketlog.protocol.tables import passing

Columns = tuple[list[bytes], list[bytes], list[int]]  # keys, values, versions

_LONG_FRONT = 256
_MOST_FRONTS = 1024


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

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        tables = self.tables[max(bisect_right(self._firsts, start) - 1, 0) : bisect_left(self._firsts, end)]
        return chain.from_iterable(each.stream(start, end, reverse) for each in (tables[::-1] if reverse else tables))


def levels_of(runs: Sequence[Table]) -> list[Level]:
    """Oldest first. Neighbours whose keys follow one another hide nothing of each other, so they are read as one."""
    starts = [at for at, run in enumerate(runs) if not at or run.ref.first <= runs[at - 1].ref.last]
    return [Level(runs[start:end]) for start, end in pairwise([*starts, len(runs)])]


class Tables:
    """Parts in key order, under runs from oldest to newest. A layer's tables are consecutive runs, in key order."""

    def __init__(self, parts: Sequence[Table], runs: Sequence[Table] = ()) -> None:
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
    """The records at one position. It never changes, and its files stay for as long as it is referenced."""

    def __init__(self, status: CopyStatus, tables: Tables, layers: Sequence[AnyLayer] = ()) -> None:
        self.status = status
        self.position = status.position
        self.tables = tables
        self.layers = layers

    def get(self, key: bytes, last_blocks: dict[Table, Changes] | None = None) -> Entry | None:
        for layer in reversed(self.layers):
            if change := layer.find(key):
                value, version = change
                return None if value is None else (value, version)
        return self.tables.get(key, last_blocks)

    def get_many(self, sorted_keys: Iterable[bytes]) -> list[Entry | None]:
        last_blocks: dict[Table, Changes] = {}
        return [self.get(key, last_blocks) for key in sorted_keys]

    def stream(self, start: bytes, end: bytes, reverse: bool = False) -> Stream:
        layers = (layer.stream(start, end, reverse) for layer in self.layers)
        return without_deletions(merge([self.tables.stream(start, end, reverse), *layers], reverse))

    def batches(self, start: bytes, end: bytes, reverse: bool = False) -> Iterator[Columns]:
        """The records in [start, end), in the order asked for, as non-empty columns that the caller may keep."""
        for batch in self.stream(start, end, reverse):
            keys, values, versions = batch.keys, cast(list[bytes], batch.values), batch.versions
            yield (keys[::-1], values[::-1], versions[::-1]) if reverse else (keys, values, versions)

    def search(self, start: bytes, end: bytes, is_wanted: Callable[[bytes], object]) -> Iterator[tuple[bytes, bytes]]:
        """Every key in the range whose value passes the test, and some with values that they had before. In no order.

        The test is also given whole blocks, and must pass any bytes that hold a value which passes.
        """
        tables = reversed([*self.tables.parts, *self.tables.runs])
        streams = [layer.stream(start, end, reverse=True) for layer in reversed(self.layers)]
        for batch in chain(*streams, *(table.blocks_where(start, end, is_wanted) for table in tables)):
            for key, value in zip(batch.keys, batch.values, strict=True):
                if value and start <= key < end and is_wanted(value):
                    yield key, value

    def scan(self, start: bytes, end: bytes, reverse: bool = False) -> Iterator[Row]:
        return cast(Iterator[Row], chain.from_iterable(starmap(zip, self.batches(start, end, reverse))))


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
