"""The clocks, randomness and threads that the product uses. The simulation passes in its own."""

import asyncio
import os
import random
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from bucketlog import host
from bucketlog.errors import InvalidInput
from bucketlog.tuning import Tuning

T = TypeVar("T")

_MAX_AUTHOR_BYTES = 512  # every commit carries it to every checkout


class Moment(NamedTuple):
    """One instant by both of a machine's clocks."""

    uptime: float
    wall: float


class Environment:
    def __init__(self, tuning: Tuning | None = None) -> None:
        self.tuning = tuning or Tuning()
        # The system's generator cannot repeat itself in a forked process or a cloned machine.
        self.random: random.Random = random.SystemRandom()
        self.process: object = None  # tells apart the processes that a simulation runs in one

    def now(self) -> float:
        """Seconds since boot, counting suspend. Every deadline uses this clock."""
        return host.uptime_s()

    def boot_id(self) -> str:
        return host.boot_id()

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
        """Where this machine's checkouts share parts. `BUCKETLOG_CACHE` names another folder, or is `off`."""
        if chosen := os.environ.get("BUCKETLOG_CACHE"):
            return None if chosen.lower() in ("off", "0", "false", "no") else Path(chosen).absolute()
        caches = Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
        return caches / "bucketlog" if caches.is_absolute() else None

    def free_disk_bytes(self, folder: Path) -> int:
        """Asked before every write of the local copy."""
        disk = os.statvfs(folder)
        return disk.f_bavail * disk.f_frsize

    async def offload(self, work: Callable[[], T]) -> T:
        """Run slow local work without holding up polls and writes."""
        return await asyncio.to_thread(work)

    def start_thread(self, name: str, work: Callable[[], object]) -> None:
        threading.Thread(target=work, name=name, daemon=True).start()
