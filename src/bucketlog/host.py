"""Clocks, processes and descriptors, where they are particular to an operating system. Only Linux is tested."""

import os
import select
import sys
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import cache

if sys.platform == "linux":
    UPTIME_CLOCK = time.CLOCK_BOOTTIME
else:
    UPTIME_CLOCK = time.CLOCK_MONOTONIC  # counts sleep on macOS

BOOT_VARIABLE = "BUCKETLOG_BOOT"  # gives a command its holder's `boot_name`
_SHARED_MEMORY = "/dev/shm"


def uptime_s() -> float:
    """Seconds on a clock that counts suspend, is never set, and is shared by this machine's processes."""
    return time.clock_gettime(UPTIME_CLOCK)


@cache
def boot_id() -> str:
    """Names the clock of `uptime_s`: this boot of this machine, as this time namespace sees it."""
    offset = ""
    with suppress(OSError), open("/proc/self/timens_offsets") as file:
        for clock, *amount in map(str.split, file):
            if clock in ("boottime", str(UPTIME_CLOCK)) and amount != ["0", "0"]:
                offset = "+" + ":".join(amount)
    return boot_name() + offset


@cache
def boot_name() -> str:
    """Where the system's own name for this boot is hidden, as by systemd's `ProcSubset=pid`, another stands in.

    Two names for one boot only cost requests, or refuse a child's writes. One name for two boots would be unsafe.
    """
    return _system_boot_name() or os.environ.get(BOOT_VARIABLE) or _invented_boot_name()


def _system_boot_name() -> str:
    with suppress(OSError):
        if sys.platform == "linux":
            with open("/proc/sys/kernel/random/boot_id") as file:
                return file.read().strip()
        import subprocess

        environ = {"PATH": f"{os.environ.get('PATH', os.defpath)}:/usr/sbin"}  # cron leaves that out
        asked = subprocess.run(["sysctl", "-n", "kern.bootsessionuuid"], env=environ, capture_output=True, text=True)
        return asked.stdout.strip()
    return ""


def _invented_boot_name() -> str:
    """This user's processes share it through memory that no boot outlives, if they can."""
    name, link = os.urandom(16).hex(), f"{_SHARED_MEMORY}/bucketlog-boot-{os.geteuid()}"
    if not os.path.ismount(_SHARED_MEMORY):  # as in a chroot, where it is a folder on disk
        return name
    with suppress(OSError):
        os.symlink(name, link)
    with suppress(OSError):
        if os.lstat(link).st_uid == os.geteuid():
            return os.readlink(link)
    return name


def inherited_files() -> list[int]:
    """The descriptors beyond the standard three that this process was given to pass on, as by `<(...)`."""
    inherited = []
    for descriptor in map(int, os.listdir("/dev/fd")):
        with suppress(OSError):  # the listing's own
            if descriptor > 2 and os.get_inheritable(descriptor):
                inherited.append(descriptor)
    return inherited


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def with_python_path(environ: Mapping[str, str]) -> dict[str, str]:
    """The variables for a child interpreter that is to import the same modules as this one."""
    return {**environ, "PYTHONPATH": os.pathsep.join(filter(None, sys.path))}


def write_all(descriptor: int, data: bytes) -> None:
    left = memoryview(data)
    while left:
        try:
            left = left[os.write(descriptor, left) :]
        except BlockingIOError:  # another program that shares the pipe made it non-blocking
            select.select([], [descriptor], [])
