"""An import's jobs: sorting one chunk into a run, merging runs, and counting the keys that runs share."""

import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain, pairwise
from typing import Final

from msgspec import Struct

from bucketlog.local.merge import Stream, in_step, overlay
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_run
from bucketlog.local.workers import raise_if_stopped, until
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, Changes
from bucketlog.transfer.csv_rows import CsvRows
from bucketlog.transfer.json_lines import JsonLines
from bucketlog.transfer.source import Chunk

_BATCH_RECORDS: Final = 4096


class Repeats(Struct):
    """The records that a later one of the same key replaces."""

    count: int = 0
    example: bytes = b""

    def note(self, keys: list[bytes]) -> None:
        self.count += len(keys) - len(set(keys))
        if self.count and not self.example:
            [(self.example, _)] = Counter(keys).most_common(1)

    @classmethod
    def in_all(cls, each: Iterable["Repeats"]) -> "Repeats":
        found = [repeats for repeats in each if repeats.count]
        return cls(sum(repeats.count for repeats in found), found[0].example if found else b"")


class Run(Struct):
    ref: PartRef | None  # None for blank lines alone, and from a tally
    records_read: int  # a repeated key counts each time
    record_bytes: int  # of keys and values, at most
    largest_value: int
    repeats: Repeats


class Sort(Struct, tag=True):
    layout: JsonLines | CsvRows
    chunk: Chunk

    @property
    def size(self) -> int:
        """About what its records will come to."""
        names_bytes = self.layout.names_bytes if isinstance(self.layout, CsvRows) else 0
        return len(self.chunk.data) + (names_bytes and names_bytes * self.chunk.data.count(b"\n"))

    def do(self, table_set: TableSet, stop: threading.Event) -> Run:
        records: dict[bytes, bytes | None] = {}
        every_key: list[bytes] = []
        size = largest = 0
        for keys, values in self.layout.parse(self.chunk):
            raise_if_stopped(stop)
            records.update(zip(keys, values, strict=True))
            every_key += keys
            size += sum(map(len, keys)) + sum(sizes := list(map(len, values)))
            largest = max(largest, max(sizes, default=0))
        ordered = sorted(records)
        slices = (ordered[at : at + _BATCH_RECORDS] for at in range(0, len(ordered), _BATCH_RECORDS))
        batches = (Changes(keys, list(map(records.__getitem__, keys)), [0] * len(keys)) for keys in slices)
        table, repeats = write_run(table_set, until(stop, batches)), Repeats()
        if len(records) < len(every_key):
            repeats.note(every_key)
        return Run(table.ref if table else None, len(every_key), size, largest, repeats)


class Merge(Struct, tag=True):
    runs: list[Run]

    @property
    def size(self) -> int:
        return sum(run.record_bytes for run in self.runs)

    def do(self, table_set: TableSet, stop: threading.Event) -> Run:
        streams = [table.stream(b"", END) for table in tables_of(table_set, self.runs)]
        repeats = Repeats.in_all(run.repeats for run in self.runs)
        table = write_run(table_set, map(overlay, _watched(streams, repeats, stop)))
        read, largest = sum(run.records_read for run in self.runs), max(run.largest_value for run in self.runs)
        return Run(table.ref if table else None, read, self.size, largest, repeats)


class Tally(Struct, tag=True):
    """Counts the repeats between runs, in one range of keys."""

    runs: list[Run]
    start: bytes
    end: bytes
    size: int

    def do(self, table_set: TableSet, stop: threading.Event) -> Run:
        streams, repeats = [table.stream(self.start, self.end) for table in tables_of(table_set, self.runs)], Repeats()
        for _ in _watched(streams, repeats, stop):
            pass
        return Run(None, 0, 0, 0, repeats)


Job = Sort | Merge | Tally


def tallies(table_set: TableSet, runs: list[Run], most: int) -> list[Tally]:
    """None are needed where no two runs overlap, as when the file was in key order."""
    refs = sorted(refs_of(runs), key=lambda ref: ref.first)
    if all(low.last < high.first for low, high in pairwise(refs)):
        return []
    marks = sorted({key for table in tables_of(table_set, runs) for key in table.root.last_keys})
    step = len(marks) // most + 1
    bounds = [b"", *marks[step::step], END]
    return [Tally(runs, start, end, Merge(runs).size // (len(bounds) - 1)) for start, end in pairwise(bounds)]


def _watched(streams: list[Stream], repeats: Repeats, stop: threading.Event) -> Iterator[list[Changes]]:
    for pieces in in_step(streams):
        raise_if_stopped(stop)
        repeats.note(list(chain.from_iterable(piece.keys for piece in pieces)))
        yield pieces


def refs_of(runs: list[Run]) -> list[PartRef]:
    return [run.ref for run in runs if run.ref]


def tables_of(table_set: TableSet, runs: list[Run]) -> list[Table]:
    return [Table(table_set, ref) for ref in refs_of(runs)]
