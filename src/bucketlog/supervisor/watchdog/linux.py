"""What Linux offers an unprivileged process for keeping hold of others. Elsewhere, these do nothing."""

import fcntl
import os
import signal
import sys
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

WATCHDOG_NAME = b"bucketlog-watch"

_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36


class Process(NamedTuple):
    """They sort oldest first, and so parents before their children."""

    started_at: int
    pid: int
    parent: int
    group: int
    state: bytes
    name: bytes

    def reread(self) -> "Process | None":
        return read_process(self.pid)

    def send(self, number: int) -> bool:
        """False if it is gone, even if its id is in use again, or is not ours to signal."""
        now = self.reread()
        if now is None or now.started_at != self.started_at:
            return False
        try:
            os.kill(self.pid, number)
        except (ProcessLookupError, PermissionError):
            return False
        return True


def list_processes() -> set[tuple[int, int]]:
    """Each id with its inode, which differs when the id is used again."""
    with suppress(OSError):
        if os.readlink("/proc/self") == str(os.getpid()):  # another namespace's ids would name the wrong processes
            return {(int(entry.name), entry.inode()) for entry in os.scandir("/proc") if entry.name.isdigit()}
    return set()


def read_process(pid: int) -> Process | None:
    head, _, tail = read_about(pid, "stat").rpartition(b") ")
    if not (fields := tail.split()):
        return None
    # A process whose first thread has exited shows as a zombie while its others run.
    state = b"S" if fields[0] == b"Z" and int(fields[17]) > 1 else fields[0]
    return Process(int(fields[19]), pid, int(fields[1]), int(fields[2]), state, head.partition(b"(")[2])


def read_about(pid: int, name: str) -> bytes:
    try:
        with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""


def take_watchdog_name() -> None:
    _prctl(_PR_SET_NAME, WATCHDOG_NAME)


def adopt_orphans() -> None:
    """Whatever this process starts stays among its descendants, however it detaches itself."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


class Tripwire:
    """The kernel kills a process group when this process dies, even of SIGKILL.

    Closing either end of a pipe signals the owner of the other, and both owner and signal can be chosen. The owner
    is the group itself and not its number, so a later group with that number is safe.
    """

    def __init__(self, group: int) -> None:
        self._ends: tuple[int, ...] = ()
        if sys.platform == "linux":
            with suppress(OSError):  # the group has gone, or there are more groups than descriptors
                self._ends = os.pipe()
                for end in self._ends:
                    fcntl.fcntl(end, fcntl.F_SETOWN, -group)
                    fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
                    fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)

    def remove(self) -> None:
        for end in self._ends:
            fcntl.fcntl(end, fcntl.F_SETFL, 0)
        for end in self._ends:
            os.close(end)


def _prctl(option: int, value: int | bytes) -> None:
    if sys.platform == "linux":
        _libc().prctl(option, value, 0, 0, 0)


@cache
def _libc() -> Any:
    import ctypes

    return ctypes.CDLL(None)
