"""Folds runs into the parts that they touch. Compaction, snapshots and imports all build their parts here.

A large fold is shared among worker processes.
"""

import os
import subprocess
import threading
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path
from typing import Final

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, Error
from bucketlog.local.disk import disk_errors, sync
from bucketlog.local.merge import merge, without_deletions
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_parts
from bucketlog.local.view import Tables
from bucketlog.local.workers import Stopped, give_way, start_worker, until, worker_count, worker_died
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, SYSTEM
from bucketlog.tuning import Tuning

KeyRange = tuple[bytes, bytes]
_POLL_S: Final = 0.02
_Located = tuple[bytes, PartRef]  # with the path of its table set


class _Job(Struct):
    tuning: Tuning
    table_set: bytes
    parts: list[_Located]
    runs: list[_Located]
    ranges: list[KeyRange]


class _Result(Struct):
    parts: list[PartRef] = []
    damage: str = ""
    disk_error: str = ""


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
    workers = []
    with disk_errors(table_set.path), ExitStack() as cleanup:
        for number in range(count):
            path = table_set.path / f"job-{number}"
            path.write_bytes(
                pack(_Job(table_set.env.tuning, bytes(table_set.path), parts, runs, ranges[number::count]))
            )
            cleanup.callback(path.unlink)
            workers.append((start_worker(__name__, path, cleanup), path))
        return [ref for worker, path in workers for ref in _result(worker, path, stop)]


def _result(worker: "subprocess.Popen[bytes]", path: Path, stop: threading.Event) -> list[PartRef]:
    while worker.poll() is None:
        if stop.wait(_POLL_S):
            raise Stopped
    if worker.returncode:
        raise worker_died(path.parent, worker.returncode)
    result = unpack(path.read_bytes(), _Result)
    if result.damage:
        raise Corrupt(result.damage)
    if result.disk_error:
        raise DiskError(result.disk_error)
    return result.parts


def _work(job: _Job) -> _Result:
    env = Environment(job.tuning)

    def set_at(path: bytes) -> TableSet:
        return TableSet(Path(os.fsdecode(path)), env)

    tables = Tables(*([Table(set_at(path), ref) for path, ref in kind] for kind in (job.parts, job.runs)))
    table_set, result = set_at(job.table_set), _Result()
    try:
        for keys in job.ranges:
            for ref in _fold_range(table_set, tables, keys, threading.Event()):
                with disk_errors(table_set.path):
                    sync(table_set.path_of(ref))  # now, while other workers compute
                result.parts.append(ref)
    except Corrupt as error:
        result.damage = str(error)
    except Error as error:
        result.disk_error = str(error)
    return result


def _main(path: Path) -> None:
    def end_with_parent() -> None:
        os.read(0, 1)  # nothing is ever sent: this returns when the parent dies
        os._exit(1)

    threading.Thread(target=end_with_parent, daemon=True).start()
    give_way()
    result = _work(unpack(path.read_bytes(), _Job))
    with path.open("r+b") as file:  # over the job, which needs no new space on a full disk
        file.write(pack(result))
        file.truncate()
