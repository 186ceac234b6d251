"""Slow local work: stopping it, and sharing it among worker processes.

A thread cannot be cancelled, so the work is given an event, and looks at it between batches.
Workers use several cores, and leave the caller's GIL free.
"""

import os
import subprocess
import sys
import threading
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final

from bucketlog.environment import usable_cores, with_python_path
from bucketlog.errors import DiskError, Error
from bucketlog.local.merge import Stream

_MAX_WORKERS: Final = 8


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


def start_worker(module: str, path: Path, cleanup: ExitStack, stdout: int | None = None) -> "subprocess.Popen[bytes]":
    """Runs the module's `_main(path)` until `cleanup` kills it, in a session that Ctrl-C does not reach."""
    # -P, so that no file in the user's working directory can stand in for a module.
    program = f"import pathlib, sys, {module} as worker; worker._main(pathlib.Path(sys.argv[1]))"
    command = [sys.executable, "-P", "-c", program, str(path)]
    environ = with_python_path(os.environ)
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=stdout, env=environ, start_new_session=True)
    cleanup.enter_context(worker)
    cleanup.callback(worker.kill)
    return worker


def worker_died(folder: Path, status: int) -> DiskError:
    return DiskError(
        f"A process that was writing to {folder} ended with status {status}. "
        "Check the machine's free disk and memory, then try again."
    )


def give_way() -> None:
    """A worker calls this, so that renewals and commits get the cores first."""
    with suppress(OSError):
        os.nice(5)
