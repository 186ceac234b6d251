"""The clocks, randomness and threads that the product uses, and the name of the boot that its clock counts from."""

import asyncio
import itertools
import logging
import math
import os
import random
import sys
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from bucketlog.errors import InvalidInput
from bucketlog.interpreter import short_switch_interval
from bucketlog.job_clock import current_clock
from bucketlog.threads import OFFLOADED, MayStall, NoThread, start_daemon, waits_for_threads
from bucketlog.tuning import Tuning
from bucketlog.wakeups import Wakeups

T = TypeVar("T")

_THREAD_RETRY_S = 0.05
_QUIET_THREAD_TRIES = 100
_MAX_AUTHOR_BYTES = 512  # every commit carries it to every checkout

if sys.platform == "linux":
    UPTIME_CLOCK = time.CLOCK_BOOTTIME
else:
    UPTIME_CLOCK = time.CLOCK_MONOTONIC  # counts sleep on macOS

BOOT_VARIABLE = "BUCKETLOG_BOOT"  # gives a command its holder's `boot_name`
_SHARED_MEMORY = "/dev/shm"
_SCHEDULER_COUNTS = "/proc/thread-self/schedstat"
_LEAST_WAIT_S = 0.1  # for a job's clock, which may be standing just short of a deadline
_LONGEST_LOOK_S = 1.0  # at a job's clock, which renewals move in steps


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
        self._cache_folder = _chosen_cache_folder()  # once, so that what is written there is also looked for there

    def now(self) -> float:
        """Seconds since boot, counting suspend. Leases, staleness, pauses and single requests go by this clock."""
        return uptime_s()

    def work_time(self) -> float:
        """The clock of waits whose end fails nothing: `now`, but in a job it stops once an outage or freeze is seen.

        Jobs' clocks differ, so compare only times that one task, or those that it started, have read.
        """
        clock, now = current_clock(), self.now()
        return clock(now).time_at(now) if clock else now

    def patience(self, seconds: float) -> Callable[[], float]:
        """Gives the time that a call has left to keep trying, or how long to wait before asking again.

        Inside a job it comes to 0 only once the runner's renewals prove that the bucket has worked for that long.
        """
        clock, began_at = current_clock(), self.now()

        def left_s() -> float:
            now = self.now()
            left_s = seconds - (clock(now).proven_s(began_at, now) if clock else now - began_at)
            return 0.0 if left_s <= 0 else max(min(left_s, seconds), _LEAST_WAIT_S) if clock else left_s

        return left_s

    def wait(self, seconds: float) -> Callable[[], float]:
        """`patience` for a caller's wait for others, whom an outage holds up too. A wait of 0 is a single look."""
        return self.patience(seconds) if seconds else lambda: 0.0

    def left_s(self, give_up_at: float) -> float:
        """How long to wait before asking again. It is 0 once `work_time` has reached that."""
        left_s = give_up_at - self.work_time()
        return 0.0 if left_s <= 0 else max(left_s, _LEAST_WAIT_S) if current_clock() else left_s

    def call_later(self, seconds: float, callback: Callable[[], object], unless: Callable[[], bool] = bool) -> "Timer":
        """The event loop's, by `patience`. If `unless` is true when the time is up, the wait starts again."""
        return Timer(self, seconds, callback, unless)

    @asynccontextmanager
    async def timeout(self, seconds: float, unless: Callable[[], bool] = bool) -> AsyncIterator[None]:
        """`asyncio.timeout`, by `call_later`."""
        async with asyncio.timeout(None) as timeout:
            timer = self.call_later(seconds, partial(timeout.reschedule, -math.inf), unless)
            try:
                yield
            finally:
                timer.cancel()

    def secret_bytes(self, count: int) -> bytes:
        return os.urandom(count)

    def cpu_s(self) -> float:
        """That this thread has used."""
        return time.thread_time()

    def run_queue(self) -> tuple[float, int]:
        """How long this thread has waited for a core in all, and its turns on one. Zeros if the system does not say."""
        try:
            with open(_SCHEDULER_COUNTS, "rb", buffering=0) as file:
                _, waited_ns, turns = file.read(128).split()
            return int(waited_ns) / 1e9, int(turns)
        except (OSError, ValueError):
            return 0.0, 0

    def boot_id(self) -> str:
        return boot_id()

    def wall_time(self) -> float:
        """This machine's idea of the date. No promise rests on it."""
        return time.time()

    def moment(self) -> Moment:
        return Moment(self.now(), self.wall_time())

    def age_s(self, moment: Moment) -> float:
        """The time since then, by whichever clock has moved further: a sleep may stop a virtual machine's.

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
        return self._cache_folder

    def wakeups(self, folder: Path, group: str) -> Wakeups:
        return Wakeups(folder, group)

    def free_disk_bytes(self, folder: Path) -> int:
        """Asked before every write of the local copy."""
        disk = os.statvfs(folder)
        return disk.f_bavail * disk.f_frsize if disk.f_blocks else sys.maxsize  # some file systems report no sizes

    async def offload(self, work: Callable[[], T]) -> T:
        """Run slow local work without holding up polls and writes. It waits a while for a thread if need be."""
        for tries in itertools.count():
            try:
                working = OFFLOADED.submit(work)
                break
            except NoThread as error:
                if tries == _QUIET_THREAD_TRIES:
                    if not waits_for_threads.get():
                        raise
                    logging.getLogger("bucketlog").warning("waiting for a thread (%s); check `ulimit -u`", error)
                await asyncio.sleep(_THREAD_RETRY_S)
        with short_switch_interval():
            return await asyncio.wrap_future(working)

    async def wait_for_disk(self, sync: Callable[[], None]) -> None:
        """Unlike `offload`, it waits for no thread: a write must be possible without one, as at exit."""
        try:
            syncing = OFFLOADED.submit(MayStall(sync))
        except RuntimeError:
            return sync()
        await asyncio.wrap_future(syncing)

    def start_thread(self, name: str, work: Callable[[], object]) -> None:
        start_daemon(name, work)


class Timer:
    def __init__(
        self, env: Environment, seconds: float, callback: Callable[[], object], unless: Callable[[], bool]
    ) -> None:
        self._env, self._seconds, self._callback, self._unless = env, seconds, callback, unless
        self._start()

    def cancel(self) -> None:
        self._handle.cancel()

    def _start(self) -> None:
        self._left_s = self._env.patience(self._seconds)
        self._handle = asyncio.get_running_loop().call_later(self._seconds, self._ring)

    def _ring(self) -> None:
        if current_clock() and (left_s := self._left_s()):
            self._handle = asyncio.get_running_loop().call_later(min(left_s, _LONGEST_LOOK_S), self._ring)
        elif self._unless():
            self._start()
        else:
            self._callback()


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


def _chosen_cache_folder() -> Path | None:
    if chosen := os.environ.get("BUCKETLOG_CACHE"):
        return None if chosen.lower() in ("off", "0", "false", "no") else Path(chosen).absolute()
    caches = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
    return caches / "bucketlog" if caches.is_absolute() else None
