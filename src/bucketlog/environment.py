"""The clocks, randomness and threads that the product uses, and what is particular to an operating system."""

import asyncio
import os
import random
import resource
import select
import sys
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple, TypeVar

from bucketlog.errors import InvalidInput
from bucketlog.short_turns import short_turns
from bucketlog.tuning import Tuning
from bucketlog.wakeups import Wakeups

T = TypeVar("T")

_MAX_AUTHOR_BYTES = 512  # every commit carries it to every checkout

if sys.platform == "linux":
    UPTIME_CLOCK = time.CLOCK_BOOTTIME
else:
    UPTIME_CLOCK = time.CLOCK_MONOTONIC  # counts sleep on macOS

BOOT_VARIABLE = "BUCKETLOG_BOOT"  # gives a command its holder's `boot_name`
_SHARED_MEMORY = "/dev/shm"
_MOUNTS = "/proc/self/mounts"
_OPEN_FILES = 10_240  # the most that macOS is sure to grant


class Moment(NamedTuple):
    """One instant by both of a machine's clocks."""

    uptime: float
    wall: float


class Environment:
    """What a process asks of its machine. The simulation passes in its own."""

    def __init__(self, tuning: Tuning | None = None) -> None:
        self.tuning = tuning or Tuning()
        # The system's generator cannot repeat itself in a forked process or a cloned machine.
        self.random: random.Random = random.SystemRandom()
        self.process: object = None  # tells apart the processes that a simulation runs in one

    def now(self) -> float:
        """Seconds since boot, counting suspend. Every deadline uses this clock."""
        return uptime_s()

    def boot_id(self) -> str:
        return boot_id()

    def wall_time(self) -> float:
        """This machine's idea of the date. No promise rests on it."""
        return time.time()

    def moment(self) -> Moment:
        return Moment(self.now(), self.wall_time())

    def age_s(self, moment: Moment) -> float:
        """By whichever clock has moved further: some virtual machines stop the boot clock while their host sleeps.

        It is for ending a trust early. A wait that safety rests on counts with `now` alone.
        """
        return max(self.now() - moment.uptime, self.wall_time() - moment.wall)

    def author(self) -> str:
        """Who the log says made this process's commits."""
        user = os.environ.get("USER") or f"uid{os.getuid()}"
        author = os.environ.get("BUCKETLOG_AUTHOR") or f"{user}@{os.uname().nodename}"
        if len(encoded := author.encode(errors="replace")) > _MAX_AUTHOR_BYTES:
            raise InvalidInput(
                f"The author's name has {len(encoded):,} bytes; the limit is {_MAX_AUTHOR_BYTES}. "
                "Set BUCKETLOG_AUTHOR to a shorter one."
            )
        return encoded.decode()

    def process_id(self) -> int:
        return os.getpid()

    def cache_folder(self) -> Path | None:
        """Where this machine's checkouts share files. `BUCKETLOG_CACHE` names another folder, or is `off`."""
        if chosen := os.environ.get("BUCKETLOG_CACHE"):
            return None if chosen.lower() in ("off", "0", "false", "no") else Path(chosen).absolute()
        caches = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
        return caches / "bucketlog" if caches.is_absolute() else None

    def wakeups(self, folder: Path, group: str, name: str) -> Wakeups:
        return Wakeups(folder, group, name)

    def free_disk_bytes(self, folder: Path) -> int:
        """Asked before every write of the local copy."""
        disk = os.statvfs(folder)
        return disk.f_bavail * disk.f_frsize

    async def offload(self, work: Callable[[], T]) -> T:
        """Run slow local work without holding up polls and writes."""
        with short_turns():
            return await asyncio.to_thread(work)

    def start_thread(self, name: str, work: Callable[[], object]) -> None:
        threading.Thread(target=work, name=name, daemon=True).start()


def share_memory_among_threads() -> None:
    """Otherwise glibc keeps each thread's peak for that thread. Only for a process that is all ours."""
    import ctypes

    with suppress(AttributeError):
        ctypes.CDLL(None).mallopt(-8, 1)  # M_ARENA_MAX


def release_free_memory() -> None:
    """glibc keeps what each thread has freed, which after large values or many compactions is more than is in use."""
    import ctypes

    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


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


def allow_open_files() -> None:
    """A view holds every part of the copy open, and a Mac's shell starts with a limit of 256 files."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= soft < _OPEN_FILES:
        with suppress(OSError, ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (hard if 0 <= hard < _OPEN_FILES else _OPEN_FILES, hard))


def file_system_of(path: Path) -> str:
    """Its type, such as ext4. Empty where the system does not list its mounts as Linux does."""
    kinds = {}
    with suppress(OSError), open(_MOUNTS, "rb") as file:
        for _, place, kind, *_ in map(bytes.split, file):
            kinds[Path(os.fsdecode(place.decode("unicode_escape").encode("latin-1")))] = kind.decode()
    return next((kinds[folder] for folder in (path.resolve(), *path.resolve().parents) if folder in kinds), "")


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
