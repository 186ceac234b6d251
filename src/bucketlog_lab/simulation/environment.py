"""Clocks that drift, jump and stop, and an `Environment` that reads them."""

import asyncio
import sys
from collections.abc import Callable
from contextvars import copy_context
from functools import partial
from pathlib import Path
from random import Random
from typing import TypeVar

from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.tuning import Tuning
from bucketlog.wakeups import Wakeups
from bucketlog_lab.simulation.loop import running_loop, true_time

T = TypeVar("T")

EPOCH_S = 1_800_000_000.0  # the true date when a run begins


class Clock:
    """One boot of one machine. Processes that share a checkout share it."""

    def __init__(self, boot_id: str, *, uptime_s: float = 1000.0, rate: float = 1.0) -> None:
        self.boot_id = boot_id
        self.rate = rate
        self.wall_error_s = 0.0  # set it to make the date wrong
        self._offset_s = uptime_s
        self._stopped_at: float | None = None

    def now(self) -> float:
        return self._offset_s + self.rate * (true_time() if self._stopped_at is None else self._stopped_at)

    def jump(self, seconds: float) -> None:
        """Forwards, as after a suspend that timers did not count."""
        self._offset_s += seconds

    def stop(self) -> None:
        self._stopped_at = true_time()

    def start(self) -> None:
        if self._stopped_at is not None:
            self._offset_s -= self.rate * (true_time() - self._stopped_at)
            self._stopped_at = None


class VirtualWakeups(Wakeups):
    """`listening` stands in for one machine's folder of FIFOs. A wake-up runs in its listener's process."""

    def __init__(self, listening: dict[tuple[str, str], Callable[[], object]], group: str) -> None:
        self._listening = listening
        self._key = group, ""

    def listen(self, name: str, wake: Callable[[], None]) -> None:
        if (self._key[0], name) not in self._listening:
            self.leave()
            self._key = self._key[0], name
            self._listening[self._key] = partial(running_loop().call_soon, wake, context=copy_context())
            running_loop().current.on_crash.append(self.leave)

    def leave(self) -> None:
        self._listening.pop(self._key, None)

    def wake_others(self, is_concerned: Callable[[str], bool]) -> None:
        for key, wake in self._listening.items():
            if key[0] == self._key[0] and key != self._key and is_concerned(key[1]):
                wake()

    def listeners(self) -> list[str]:
        return [name for group, name in self._listening if group == self._key[0]]


class VirtualEnvironment(Environment):
    def __init__(self, seed: int | str = 0, tuning: Tuning | None = None, *, clock: Clock | None = None) -> None:
        """Give each process its own seed, such as its name: equal seeds draw equal ids."""
        super().__init__(replace(tuning or Tuning(), worker_changes=sys.maxsize))  # a worker has no virtual machine
        self.name = str(seed)
        self.process = object()  # its losses outlive it, and must not keep its world alive
        self.random = Random(f"environment {seed}")
        self.clock = clock or Clock(f"boot of {seed}", uptime_s=Random(f"uptime {seed}").uniform(10, 100_000))
        self.offload_s = 0.0  # how long offloaded work takes
        self.core_wait_s = 0.0  # that it reports for each of its turns. Nothing is delayed
        self._run_queue = 0.0, 0
        self.free_bytes = 1 << 40
        self.cache: Path | None = None
        self.listening: dict[tuple[str, str], Callable[[], object]] = {}  # shared by those with one cache

    def now(self) -> float:
        return self.clock.now()

    def secret_bytes(self, count: int) -> bytes:
        return self.random.randbytes(count)

    def cpu_s(self) -> float:
        return 0.0

    def run_queue(self) -> tuple[float, int]:
        self._run_queue = self._run_queue[0] + 10 * self.core_wait_s, self._run_queue[1] + 10
        return self._run_queue

    def boot_id(self) -> str:
        return self.clock.boot_id

    def wall_time(self) -> float:
        return EPOCH_S + true_time() + self.clock.wall_error_s

    def author(self) -> str:
        return self.name

    def process_id(self) -> int:
        return 1

    def cache_folder(self) -> Path | None:
        return self.cache

    def wakeups(self, folder: Path, group: str) -> Wakeups:
        return VirtualWakeups(self.listening, group)

    def free_disk_bytes(self, folder: Path) -> int:
        return self.free_bytes

    async def wait_for_disk(self, sync: Callable[[], None]) -> None:
        sync()  # a virtual disk takes no time

    async def offload(self, work: Callable[[], T]) -> T:
        # Other tasks run while a thread works, so they get a turn on both sides of it.
        await asyncio.sleep(self.offload_s / 2)
        result = work()
        await asyncio.sleep(self.offload_s / 2)
        return result
