"""An import's jobs: sorting one chunk into a run, merging runs, and counting the keys that runs share.

Large ones are done in worker processes, which use several cores and leave the caller's GIL free.
"""

import gc
import select
import subprocess
import sys
import threading
from collections import Counter, deque
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain, pairwise
from pathlib import Path
from typing import IO, Final, cast

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, Error
from bucketlog.local.disk import disk_errors
from bucketlog.local.merge import Stream, in_step, overlay
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.table_writer import write_run
from bucketlog.local.workers import give_way, raise_if_stopped, start_worker, until, worker_died
from bucketlog.operating_system import find_python
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import PartRef
from bucketlog.protocol.records import END, Changes
from bucketlog.standard_streams import write_all
from bucketlog.transfer.csv_tables import CsvRows
from bucketlog.transfer.exported_csv import ExportedRows
from bucketlog.transfer.json_lines import JsonLines
from bucketlog.transfer.source import BadLine, Chunk
from bucketlog.transfer.workspace import Workspace, name_of
from bucketlog.tuning import Tuning

_BATCH_RECORDS: Final = 4096
_POLL_S: Final = 0.05
_LENGTH_BYTES: Final = 8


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
    """The job of parsing one chunk and sorting it into a run."""

    layout: JsonLines | CsvRows | ExportedRows
    chunk: Chunk

    @property
    def size(self) -> int:
        """About what its records will come to."""
        names_bytes = 0 if isinstance(self.layout, JsonLines) else self.layout.names_bytes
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
        read = sum(run.records_read for run in self.runs)
        return Run(table.ref if table else None, read, self.size, largest_value(self.runs), repeats)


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


def largest_value(runs: list[Run]) -> int:
    return max((run.largest_value for run in runs), default=1)


def refs_of(runs: list[Run]) -> list[PartRef]:
    return [run.ref for run in runs if run.ref]


def tables_of(table_set: TableSet, runs: list[Run]) -> list[Table]:
    return [Table(table_set, ref) for ref in refs_of(runs)]


class _Order(Struct):
    tuning: Tuning
    job: Job


class _Reply(Struct):
    run: Run | None = None
    failure: str = ""
    bad_line: int = 0
    is_damage: bool = False


class _Worker:
    def __init__(self, table_set: TableSet, cleanup: ExitStack) -> None:
        self._folder = table_set.path
        with disk_errors(table_set.path):
            self._worker = start_worker(__name__, table_set.path, cleanup, stdout=subprocess.PIPE)
        self._process = self._worker.process
        self._output = cast(IO[bytes], self._process.stdout)

    def give(self, order: bytes) -> None:
        with suppress(ConnectionError):  # `result` reports it
            _send(self._worker.send, order)

    def result(self, stop: threading.Event) -> Run:
        poll = select.poll()
        poll.register(self._output, select.POLLIN)
        while not poll.poll(_POLL_S * 1000):
            raise_if_stopped(stop)
        if not (message := _receive(self._output)):
            raise worker_died(self._folder, self._process.wait())
        reply = unpack(message, _Reply)
        if reply.run:
            return reply.run
        if reply.bad_line:
            raise BadLine(reply.bad_line, reply.failure)
        raise Corrupt(reply.failure) if reply.is_damage else DiskError(reply.failure)


def do_jobs(
    workspace: Workspace, jobs: Iterable[Job], most_workers: int, stop: threading.Event
) -> Generator[Run, None, None]:
    """Skips those that an earlier import finished. Results and errors come in the order of the jobs."""
    tuning = workspace.table_set.env.tuning
    idle: list[_Worker] = []
    started: deque[_Worker | Run] = deque()

    def finish(leaving: int) -> Iterator[Run]:
        while len(started) > leaving:
            if isinstance(oldest := started.popleft(), _Worker):
                idle.append(oldest)
                try:
                    oldest = oldest.result(stop)
                except Error:
                    started.clear()
                    raise
            yield oldest

    with ExitStack() as cleanup:
        try:
            for job in jobs:
                order = pack(_Order(tuning, job))
                name = name_of(order)
                if (run := workspace.recall(name, Run)) and workspace.holds(refs_of([run])):
                    started.append(run)
                elif job.size < tuning.import_worker_bytes or not find_python():
                    started.append(_do(workspace, job, name, stop))
                else:
                    yield from finish(leaving=most_workers - 1)
                    started.append(worker := idle.pop() if idle else _Worker(workspace.table_set, cleanup))
                    worker.give(order)
                del job, order
                yield from finish(leaving=most_workers if any(isinstance(item, _Worker) for item in started) else 0)
        except BadLine:
            yield from finish(leaving=0)  # a worker may find an earlier one
            raise
        yield from finish(leaving=0)


def _do(workspace: Workspace, job: Job, name: str, stop: threading.Event) -> Run:
    run = job.do(workspace.table_set, stop)
    workspace.remember(name, run)
    return run


def _send(write: Callable[[bytes], None], message: bytes) -> None:
    write(len(message).to_bytes(_LENGTH_BYTES))
    write(message)


def _receive(stream: IO[bytes]) -> bytes:
    """Empty once the other side has gone."""
    size = int.from_bytes(stream.read(_LENGTH_BYTES))
    message = stream.read(size)
    return message if len(message) == size else b""


def _main(folder: Path) -> None:
    gc.disable()  # parsing makes no cycles, and each collection would walk the whole chunk's records
    give_way()
    while message := _receive(sys.stdin.buffer):
        name, order = name_of(message), unpack(message, _Order)
        workspace = Workspace(TableSet(folder, Environment(order.tuning)))
        del message
        try:
            reply = _Reply(_do(workspace, order.job, name, threading.Event()))
        except BadLine as error:
            reply = _Reply(failure=error.reason, bad_line=error.line)
        except Error as error:
            reply = _Reply(failure=str(error), is_damage=isinstance(error, Corrupt))
        del order
        with suppress(BrokenPipeError):
            _send(partial(write_all, sys.stdout.fileno()), pack(reply))
