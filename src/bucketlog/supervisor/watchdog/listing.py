"""Follows a command's processes with `ps`, where there is no /proc and no way to adopt an orphan, as on macOS."""

import os
import time
from contextlib import suppress

from .linux import WATCHDOG_NAME, Process

_PS = ["/bin/ps", "-A", "-ww", *(f"-o{column}=" for column in ("pid", "ppid", "pgid", "state", "lstart", "args"))]
_PS_TIMEOUT_S = 2.0
_STALE_S = 60.0  # how long a listing may stand in when `ps` fails; later its ids might be others'
_WATCHDOG_WORDS = b"from watchdog.server import serve"


class _Listed(Process):
    def reread(self) -> Process:
        return self  # a `ps` for each signal would make the last one late


class Listing:
    def __init__(self) -> None:
        self._known: set[tuple[int, int]] = set()
        self._listed: list[Process] = []
        self._listed_at = 0.0

    def children(self, group: int | None) -> dict[int, list[Process]]:
        """By parent. An orphan counts as ours if it was seen before, or is in that group or in our session."""
        keeper = os.getpid()
        now = time.clock_gettime(time.CLOCK_MONOTONIC)
        if listed := [each for each in _list() if each.group != keeper]:  # which has only the keeper and `ps`
            self._listed, self._listed_at = listed, now
        elif now < self._listed_at + _STALE_S:
            listed = self._listed
        family: dict[int, Process] = {}
        found = [each for each in listed if each[:2] in self._known or each.group == group or _is_in(keeper, each)]
        while found:
            family |= {each.pid: each for each in found}
            found = [each for each in listed if each.parent in family and each.pid not in family]
        if listed:
            self._known = {each[:2] for each in family.values()}
        children: dict[int, list[Process]] = {}
        for member in family.values():
            children.setdefault(member.parent if member.parent in family else keeper, []).append(member)
        return children


def _is_in(keeper: int, process: Process) -> bool:
    """Whether it is the keeper's child, or in the keeper's session."""
    with suppress(OSError):
        return keeper in (process.parent, os.getsid(process.pid))
    return False


def _list() -> list[Process]:
    import subprocess

    output, processes = b"", list[Process]()
    with suppress(OSError, subprocess.TimeoutExpired):  # the command's group can still be signalled
        output = subprocess.run(
            _PS, env={"LC_ALL": "C", "TZ": "UTC"}, capture_output=True, timeout=_PS_TIMEOUT_S
        ).stdout
    for line in output.splitlines():
        with suppress(ValueError):
            pid, parent, group, state, *date, words = line.split(maxsplit=9)
            started_at = int(time.mktime(time.strptime(b" ".join(date).decode())))
            name = WATCHDOG_NAME if _WATCHDOG_WORDS in words else b""
            processes.append(_Listed(started_at, int(pid), int(parent), int(group), state[:1], name))
    return processes
