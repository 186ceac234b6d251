"""Worker processes for slow local work. They use several cores, and leave the caller's GIL free."""

import os
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final

from bucketlog.environment import usable_cores, with_python_path
from bucketlog.errors import DiskError

_MAX_WORKERS: Final = 8


def worker_count() -> int:
    return min(_MAX_WORKERS, usable_cores())


def start_worker(module: str, path: Path, cleanup: ExitStack, stdout: int | None = None) -> "subprocess.Popen[bytes]":
    """Runs the module until `cleanup` kills it. In its own session, so that Ctrl-C reaches only the caller."""
    # -P, so that no file in the user's working directory can stand in for a module.
    command = [sys.executable, "-P", "-m", module, str(path)]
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
