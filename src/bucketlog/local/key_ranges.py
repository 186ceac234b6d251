"""Shares a pass over many records among worker processes, by ranges of keys."""

import os
import threading
from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from importlib import import_module
from itertools import pairwise
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.local.disk import disk_errors, sync
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.view import Tables
from bucketlog.local.workers import in_workers, serve, worker_count
from bucketlog.operating_system import find_python
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import PartRef
from bucketlog.tuning import Tuning

T = TypeVar("T")

KeyRange = tuple[bytes, bytes]
Work = Callable[[TableSet, Sequence[Tables], KeyRange, threading.Event], list[T]]
_Located = list[tuple[bytes, PartRef]]  # each with the path of its table set


class _Job(Struct):
    tuning: Tuning
    work: tuple[str, str]  # a module, and a function in it
    table_set: bytes
    sources: list[tuple[_Located, _Located]]
    ranges: list[KeyRange]


class Landmarks:
    """Keys that are spread evenly through some runs' records."""

    def __init__(self, runs: Iterable[Table], tuning: Tuning) -> None:
        self._keys = sorted(key for run in runs for key in run.root.last_keys)
        self._step = max(2, tuning.part_records // tuning.block_records**2)

    def split(self, start: bytes, end: bytes) -> list[KeyRange]:
        """Into ranges that each have about a part's worth of those records."""
        inside, step = self._keys[bisect_left(self._keys, start) : bisect_left(self._keys, end)], self._step
        return list(pairwise([start, *inside[step : len(inside) - step // 2 : step], end]))


def over_ranges(
    work: Work[T],
    result: type[list[T]],
    table_set: TableSet,
    sources: Sequence[Tables],
    ranges: list[KeyRange],
    stop: threading.Event,
    *,
    records: int,
) -> list[T]:
    """All that `work` gives for the ranges, in no order. If there are few `records`, this thread does it."""
    if records < table_set.env.tuning.worker_records or not find_python():
        return [each for keys in ranges for each in work(table_set, sources, keys, stop)]
    count, name = min(worker_count(), len(ranges)), (work.__module__, work.__name__)
    located = [(_located(tables.parts), _located(tables.runs)) for tables in sources]
    shares = (ranges[number::count] for number in range(count))
    jobs = [pack(_Job(table_set.env.tuning, name, bytes(table_set.path), located, share)) for share in shares]
    return [each for answer in in_workers(__name__, table_set.path, jobs, stop) for each in unpack(answer, result)]


def _located(tables: Sequence[Table]) -> _Located:
    return [(bytes(table.path.parent), table.ref) for table in tables]


def _work(order: bytes) -> bytes:
    job = unpack(order, _Job)
    env, (module, function) = Environment(job.tuning), job.work

    def set_at(path: bytes) -> TableSet:
        return TableSet(Path(os.fsdecode(path)), env)

    sources = [Tables(*([Table(set_at(path), ref) for path, ref in kind] for kind in each)) for each in job.sources]
    table_set, work, results = set_at(job.table_set), getattr(import_module(module), function), []
    for keys in job.ranges:
        for each in work(table_set, sources, keys, threading.Event()):
            if isinstance(each, PartRef):
                with disk_errors(table_set.path):
                    sync(table_set.path_of(each))  # now, while other workers compute
            results.append(each)
    return pack(results)


def _main(path: Path) -> None:
    serve(path, _work)
