"""Slow local work: stopping it, and sharing it among worker processes.

A thread cannot be cancelled, so the work is given an event, and looks at it between batches.
Workers use several cores, and leave the caller's GIL free.
"""

import os
import socket
import subprocess
import threading
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final

from msgspec import Struct

from bucketlog.errors import Corrupt, DiskError, Error
from bucketlog.local.disk import disk_errors
from bucketlog.local.merge import Stream
from bucketlog.operating_system import require_python, usable_cores, with_python_path
from bucketlog.protocol.encoding import pack, unpack

_MAX_WORKERS: Final = 8
_POLL_S: Final = 0.02


class _Result(Struct):
    answer: bytes = b""
    damage: str = ""
    disk_error: str = ""


class Stopped(Error):
    def __init__(self) -> None:
        super().__init__("The checkout was closed before its files were rewritten. They are as they were.")


def raise_if_stopped(stop: threading.Event) -> None:
    if stop.is_set():
        raise Stopped


def until(stop: threading.Event, stream: Stream) -> Stream:
    for batch in stream:
        raise_if_stopped(stop)
        yield batch


def worker_count() -> int:
    return min(_MAX_WORKERS, usable_cores())


class Worker:
    """Its input is a socket, since writing to a dead one's pipe raises SIGPIPE, which a program may not ignore."""

    def __init__(self, command: list[str], cleanup: ExitStack, stdout: int | None, stderr: int | None) -> None:
        ours, theirs = socket.socketpair()
        self._socket = cleanup.enter_context(ours)
        with theirs:
            ours.settimeout(None)
            os.set_blocking(stdin := theirs.fileno(), True)  # whatever the program has made the default
            environ = with_python_path(os.environ)
            process = subprocess.Popen(
                command, stdin=stdin, stdout=stdout, stderr=stderr, env=environ, start_new_session=True
            )
        self.process = cleanup.enter_context(process)
        cleanup.callback(process.kill)

    def send(self, data: bytes) -> None:
        self._socket.sendall(data, getattr(socket, "MSG_NOSIGNAL", 0))


def start_worker(
    module: str, path: Path, cleanup: ExitStack, stdout: int | None = None, stderr: int | None = None
) -> Worker:
    """Runs the module's `_main(path)` until `cleanup` kills it, in a session that Ctrl-C does not reach."""
    # -P, so that no file in the user's working directory can stand in for a module.
    program = f"import pathlib, sys, {module} as worker; worker._main(pathlib.Path(sys.argv[1]))"
    command = [require_python(), "-P", "-c", program, str(path)]
    return Worker(command, cleanup, stdout, stderr)


def in_workers(module: str, folder: Path, jobs: Sequence[bytes], stop: threading.Event) -> list[bytes]:
    """Gives each job to a worker, through a file in the folder. The module's `_main` must call `serve`."""
    workers = []
    with disk_errors(folder), ExitStack() as cleanup:
        for number, job in enumerate(jobs):
            path = folder / f"job-{number}"
            path.write_bytes(job)
            cleanup.callback(path.unlink)
            workers.append((start_worker(module, path, cleanup).process, path))
        return [_answer(worker, path, stop) for worker, path in workers]


def _answer(worker: "subprocess.Popen[bytes]", path: Path, stop: threading.Event) -> bytes:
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
    return result.answer


def serve(path: Path, work: Callable[[bytes], bytes]) -> None:
    """The worker's side of `in_workers`."""

    def end_with_parent() -> None:
        os.read(0, 1)  # nothing is ever sent: this returns when the parent dies
        os._exit(1)

    threading.Thread(target=end_with_parent, daemon=True).start()
    give_way()
    try:
        result = _Result(work(path.read_bytes()))
    except Corrupt as error:
        result = _Result(damage=str(error))
    except Error as error:
        result = _Result(disk_error=str(error))
    with path.open("r+b") as file:  # over the job, which needs no new space on a full disk
        file.write(pack(result))
        file.truncate()


def worker_died(folder: Path, status: int) -> DiskError:
    return DiskError(
        f"A process that was writing to {folder} ended with status {status}. "
        "Check the machine's free disk and memory, then try again."
    )


def give_way() -> None:
    """A worker calls this, so that renewals and commits get the cores first."""
    with suppress(OSError):
        os.nice(5)
