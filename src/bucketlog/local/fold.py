"""Folds runs into the parts that they touch. Compaction, snapshots and imports all build their parts here.

A large fold is shared among worker processes.
"""

import os
import threading
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import pairwise
from pathlib import Path

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.local.disk import disk_errors, sync
from bucketlog.local.merge import merge, without_deletions
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_parts
from bucketlog.local.view import Tables
from bucketlog.local.workers import in_workers, serve, until, worker_count
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, SYSTEM
from bucketlog.tuning import Tuning

KeyRange = tuple[bytes, bytes]
_Located = tuple[bytes, PartRef]  # with the path of its table set


class _Job(Struct):
    tuning: Tuning
    table_set: bytes
    parts: list[_Located]
    runs: list[_Located]
    ranges: list[KeyRange]


def _fold_range(table_set: TableSet, tables: Tables, keys: KeyRange, stop: threading.Event) -> list[PartRef]:
    return write_parts(table_set, without_deletions(until(stop, merge(tables.streams(*keys)))))


def fold(table_set: TableSet, tables: Tables, stop: threading.Event) -> list[Table]:
    """Parts in `table_set` that hold what `tables` does. A part that no run touches keeps its file and reference."""
    tuning = table_set.env.tuning
    kept: list[Table] = []
    ranges: list[KeyRange] = []
    records = sum(run.ref.count for run in tables.runs)
    landmarks = sorted(key for run in tables.runs for key in run.root.last_keys)
    for (start, end), parts in _neighbourhoods(tables.parts, tuning.part_records // 2):
        if len(parts) > 1 or any(next(run.stream(start, end), None) for run in tables.runs):
            # A range that gains many parts' worth of records is split, so that workers can share it.
            inside = landmarks[bisect_left(landmarks, start) : bisect_left(landmarks, end)]
            step = max(2, tuning.part_records // tuning.block_records**2)
            ranges += pairwise([start, *inside[step : len(inside) - step // 2 : step], end])
            records += sum(part.ref.count for part in parts)
        else:
            kept += parts
    if records >= tuning.worker_records:
        refs = _fold_in_workers(table_set, tables, ranges, stop)
    else:
        refs = [ref for keys in ranges for ref in _fold_range(table_set, tables, keys, stop)]
    return sorted([*table_set.take(kept), *(Table(table_set, ref) for ref in refs)], key=lambda part: part.ref.first)


def _neighbourhoods(parts: Sequence[Table], small_records: int) -> Iterator[tuple[KeyRange, list[Table]]]:
    """Ranges that cover every key, each with one part, or with neighbours that have shrunk enough to be joined."""
    for start, end in (b"", SYSTEM), (SYSTEM, END):
        group: list[Table] = []
        for part in [part for part in parts if start <= part.ref.first < end]:
            joined = [member.ref for member in (*group, part)]
            is_small = sum(ref.count for ref in joined) <= small_records and sum(ref.size for ref in joined) < 1 << 20
            if group and not is_small:
                yield (start, part.ref.first), group
                start, group = part.ref.first, []
            group.append(part)
        yield (start, end), group


def _fold_in_workers(
    table_set: TableSet, tables: Tables, ranges: list[KeyRange], stop: threading.Event
) -> list[PartRef]:
    count = min(worker_count(), len(ranges))
    parts, runs = ([(bytes(table.path.parent), table.ref) for table in kind] for kind in (tables.parts, tables.runs))
    tuning, path = table_set.env.tuning, bytes(table_set.path)
    jobs = [pack(_Job(tuning, path, parts, runs, ranges[number::count])) for number in range(count)]
    return [ref for answer in in_workers(__name__, table_set.path, jobs, stop) for ref in unpack(answer, list[PartRef])]


def _work(order: bytes) -> bytes:
    job = unpack(order, _Job)
    env = Environment(job.tuning)

    def set_at(path: bytes) -> TableSet:
        return TableSet(Path(os.fsdecode(path)), env)

    tables = Tables(*([Table(set_at(path), ref) for path, ref in kind] for kind in (job.parts, job.runs)))
    table_set, parts = set_at(job.table_set), []
    for keys in job.ranges:
        for ref in _fold_range(table_set, tables, keys, threading.Event()):
            with disk_errors(table_set.path):
                sync(table_set.path_of(ref))  # now, while other workers compute
            parts.append(ref)
    return pack(parts)


def _main(path: Path) -> None:
    serve(path, _work)
