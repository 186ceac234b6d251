"""Does jobs in order: large ones in worker processes, which use several cores and leave the caller's GIL free."""

import gc
import select
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Generator, Iterable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO, Final, cast

from msgspec import Struct

from bucketlog.environment import Environment, write_all
from bucketlog.errors import Corrupt, DiskError, Error
from bucketlog.local.disk import disk_errors
from bucketlog.local.table_set import TableSet
from bucketlog.local.workers import give_way, raise_if_stopped, start_worker, worker_died
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.transfer.sorting import Job, Run, refs_of
from bucketlog.transfer.source import BadLine
from bucketlog.transfer.workspace import Workspace, name_of
from bucketlog.tuning import Tuning

_POLL_S: Final = 0.05
_LENGTH_BYTES: Final = 8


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
            self._process = start_worker(__name__, table_set.path, cleanup, stdout=subprocess.PIPE)
        self._input, self._output = cast(IO[bytes], self._process.stdin), cast(IO[bytes], self._process.stdout)

    def give(self, order: bytes) -> None:
        with suppress(BrokenPipeError):  # `result` reports it
            _send(self._input.fileno(), order)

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
                elif job.size < tuning.import_worker_bytes:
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


def _send(descriptor: int, message: bytes) -> None:
    write_all(descriptor, len(message).to_bytes(_LENGTH_BYTES))
    write_all(descriptor, message)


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
            _send(sys.stdout.fileno(), pack(reply))
