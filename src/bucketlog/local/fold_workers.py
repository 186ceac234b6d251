"""Shares a large fold among worker processes, and is the program that they run."""

import os
import subprocess
import sys
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Final

from msgspec import Struct

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, Error
from bucketlog.local.disk import disk_errors, sync
from bucketlog.local.fold import KeyRange, fold_range
from bucketlog.local.stopping import Stopped
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.local.view import Tables
from bucketlog.local.workers import give_way, start_worker, worker_count, worker_died
from bucketlog.protocol.encoding import pack, unpack
from bucketlog.protocol.manifest import PartRef
from bucketlog.tuning import Tuning

_POLL_S: Final = 0.02
_Located = tuple[bytes, PartRef]  # with the path of its shelf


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


def fold_in_workers(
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


def _work(job: _Job, stop: threading.Event) -> _Result:
    env = Environment(job.tuning)

    def shelf_at(path: bytes) -> TableSet:
        return TableSet(Path(os.fsdecode(path)), env)

    tables = Tables(*([Table(shelf_at(path), ref) for path, ref in kind] for kind in (job.parts, job.runs)))
    table_set, result = shelf_at(job.table_set), _Result()
    try:
        for keys in job.ranges:
            for ref in fold_range(table_set, tables, keys, stop):
                with disk_errors(table_set.path):
                    sync(table_set.path_of(ref))  # now, while other workers compute
                result.parts.append(ref)
    except Corrupt as error:
        result.damage = str(error)
    except Error as error:
        result.disk_error = str(error)
    return result


def _main(path: Path) -> None:
    stop = threading.Event()

    def stop_with_parent() -> None:
        os.read(0, 1)  # nothing is ever sent: this returns when the parent dies
        stop.set()

    threading.Thread(target=stop_with_parent, daemon=True).start()
    give_way()
    result = _work(unpack(path.read_bytes(), _Job), stop)
    if not stop.is_set():
        with path.open("r+b") as file:  # over the job, which needs no new space on a full disk
            file.write(pack(result))
            file.truncate()


if __name__ == "__main__":
    _main(Path(sys.argv[1]))
