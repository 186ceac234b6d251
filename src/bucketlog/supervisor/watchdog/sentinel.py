"""Kills what a command left running when its keeper was killed, knowing it by marks that every descendant inherits."""

import os
import resource
import signal
import subprocess
import sys
from contextlib import suppress
from typing import Self

from .family import Process, all_processes, read_about

MARKS_VARIABLE = "BUCKETLOG_MARKS"

# Linux keeps and inherits these, but has enforced neither since 2.4. A command that takes a lease in Python replaces
# the first, which is RLIMIT_LOCKS. A batch system may have capped the second.
_MARKED_LIMITS = 10, resource.RLIMIT_RSS
_WAIT = """trap '' TERM INT HUP; while read -r line; do mark=$line; done
[ -z "$mark" ] || exec "$INTERPRETER" -I -S -c "$PROGRAM" "$FOLDER" "$mark" """
_KILL = "import sys; sys.path.append(sys.argv[1]); import watchdog.sentinel as s; s.kill_marked(sys.argv[2].encode())"


class Sentinel:
    """A sleeping shell beside a keeper, which kills the marked processes if the keeper's pipe closes during a command.

    It is no Python, no ancestor of the command and in no session of ours, so what kills all of those spares it.
    """

    def __init__(self) -> None:
        reading, self._writing = os.pipe()
        if sys.platform == "linux":
            folder = os.path.dirname(os.path.dirname(__file__))
            environ = {**os.environ, "INTERPRETER": sys.executable, "PROGRAM": _KILL, "FOLDER": folder}
            with suppress(OSError):  # the checkout's next command then does the killing
                # Not posix_spawn, which cannot start a session on conda-forge's Python.
                subprocess.Popen(_WAIT, shell=True, stdin=reading, env=environ, start_new_session=True)
        os.close(reading)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self._writing)

    def guard(self, mark: bytes) -> None:
        """An empty mark says that no command is running."""
        with suppress(OSError):
            os.write(self._writing, mark + b"\n")


def wear(mark: bytes) -> None:
    """Mark this process in a way that outlasts `env -i`. Unlike the variable, it holds only the innermost mark."""
    if sys.platform == "linux":
        for limit in _MARKED_LIMITS:
            with suppress(OSError, ValueError):
                resource.setrlimit(limit, (_number_of(mark), resource.getrlimit(limit)[1]))


def kill_marked(mark: bytes) -> None:
    """All are stopped first, so that none forks or leaves its parent while we look."""
    found: dict[int, Process] = {}
    while True:
        count = len(found)
        for process in sorted(all_processes()):
            is_new = process.pid not in found and process.pid != os.getpid()
            if is_new and (process.parent in found or _has_mark(process.pid, mark)) and process.send(signal.SIGSTOP):
                found[process.pid] = process
        if len(found) == count:
            break
    for process in sorted(found.values(), reverse=True):
        process.send(signal.SIGKILL)


def _has_mark(pid: int, mark: bytes) -> bool:
    prefix = f"{MARKS_VARIABLE}=".encode()
    variables = read_about(pid, "environ").split(b"\0")
    named = any(mark in variable.removeprefix(prefix).split() for variable in variables if variable.startswith(prefix))
    return named or b" %d " % _number_of(mark) in read_about(pid, "limits")


def _number_of(mark: bytes) -> int:
    """So large that no other limit is likely to equal it. The modulus is a prime."""
    return 2**62 + int.from_bytes(mark) % (2**61 - 31)
