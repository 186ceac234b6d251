"""Shorthand for tests that watch a command's real processes."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from support.waiting import until

BUCKETLOG = str(Path(sys.executable).with_name("bucketlog"))
# `sh tick NAME` notes its pid, and then that it runs, for as long as it does. It logs the signals that it can catch.
TICK = """trap "echo TERM >> $1.got" TERM; trap "echo HUP >> $1.got" HUP; echo $$ > $1.pid
while :; do echo >> $1.ticks; sleep 0.02; done"""
ESCAPES = {
    "plain": "sh tick plain &",
    "timeout": "timeout 600 sh tick timeout &",
    "setsid": "setsid sh tick setsid &",
    "daemon": "(setsid env -i /bin/sh -c '/bin/sh tick daemon &' <&- >&- 2>&- &);",
}
ESCAPE_ALL = " ".join(ESCAPES.values())
# Run first in a watchdog, it takes away /proc, prctl and the rest. Linux's `ps` stands in for the other.
AS_ON_MACOS = """import fcntl, os, sys
sys.platform, sys.modules["ctypes"], os.readlink = "darwin", None, str
del os.waitid, os.pipe2, fcntl.F_SETSIG"""


def stat(pid):
    """The fields after the name, or none once it is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    except OSError:
        return []


def is_alive(pid):
    return stat(pid)[:1] not in ([], ["Z"])


def is_stopped(pid):
    return stat(pid)[:1] == ["T"]


def is_frozen(pid):
    """A shell in `vfork` cannot stop before its child goes on, and shows as D. So does a running one, for a moment."""
    if stat(pid)[0] != "D":
        return is_stopped(pid)
    return any(map(is_stopped, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def parent_of(pid):
    return int(stat(pid)[1])


class Stage:
    def __init__(self, folder):
        self.folder = folder
        self._started = []
        (folder / "tick").write_text(TICK)

    def start(self, *argv, **popen):
        self._started.append(subprocess.Popen(argv, cwd=self.folder, text=True, process_group=0, **popen))
        return self._started[-1]

    def lock(self, script, name="x", ttl=30, **popen):
        return self.start(BUCKETLOG, "lock", name, "--ttl", str(ttl), "--", "sh", "-c", script, **popen)

    def read(self, name):
        path = self.folder / name
        until(lambda: path.exists() and path.read_text().endswith("\n"))
        return path.read_text().strip()

    def has(self, name):
        return (self.folder / name).exists()

    def pid(self, name):
        return int(self.read(f"{name}.pid"))

    def ticks(self, name):
        self.read(f"{name}.ticks")
        return (self.folder / f"{name}.ticks").stat().st_size

    def see_ticking(self, *names):
        for name in names:
            before = self.ticks(name)
            until(lambda: self.ticks(name) > before)  # noqa: B023

    def see_frozen(self, *names):
        """Their counts of ticks."""
        until(lambda: all(is_frozen(self.pid(name)) for name in names))
        time.sleep(0.2)
        counts = [self.ticks(name) for name in names]
        time.sleep(0.2)
        assert [self.ticks(name) for name in names] == counts
        return counts

    def see_dead(self, *names):
        until(lambda: not any(is_alive(self.pid(name)) for name in names))

    def close(self):
        for process in self._started:
            process.kill()
            process.wait()
        for path in self.folder.glob("*.pid"):  # only a failed test leaves any
            with suppress(OSError, ValueError):
                if Path(f"/proc/{(pid := int(path.read_text()))}/cwd").resolve() == self.folder.resolve():
                    os.kill(pid, signal.SIGKILL)
