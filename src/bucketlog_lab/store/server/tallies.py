"""Counters in memory shared by the workers, for rate limits, sites' links, busy keys and a fault's strikes.

Each worker adds only to its own cell and reads the sum, so the busy paths take no lock. On a crowded machine a
lock's holder is often descheduled, and would stall every other worker.
"""

import fcntl
import mmap
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from xxhash import xxh3_64_intdigest

from bucketlog_lab.store.settings import MAX_LINKS

SLOTS: Final = 4096
LIMIT_SLOTS: Final = 0, 1  # reads and writes
EXPRESS_LIMIT_SLOTS: Final = 2, 3
LINK_SLOTS: Final = range(4, 4 + 2 * MAX_LINKS)  # one for each direction
FAULT_SLOTS: Final = range(LINK_SLOTS.stop, SLOTS)
BUSY_KEYS: Final = 1 << 14
BURST_S: Final = 0.2  # an idle rate limit saves up this much of its rate


class Tally:
    def __init__(self, cells: "memoryview[float]", worker: int) -> None:
        self._cells = cells
        self._worker = worker

    def total(self) -> float:
        return sum(self._cells)

    def add(self, amount: float = 1) -> None:
        self._cells[self._worker] += amount


class Slot:
    """The shared state of one fault, rate limit or direction of a link."""

    def __init__(self, cells: "memoryview[float]", workers: int, worker: int) -> None:
        self._cells = cells
        self.seen = Tally(cells[:workers], worker)
        self.fired = Tally(cells[workers : 2 * workers], worker)
        self._admitted = Tally(cells[2 * workers : 3 * workers], worker)

    def clear(self) -> None:
        for index in range(len(self._cells)):
            self._cells[index] = 0

    def admit(self, per_second: float, cost: float) -> bool:
        """A token bucket. A large batch is let in on one token and leaves a debt, or it could never be let in."""
        unspent = per_second * time.monotonic() - self._admitted.total()
        tokens = unspent - self._cells[-1]  # the last cell holds the tokens that have overflowed
        depth = max(1.0, per_second * BURST_S)
        if tokens > depth or not self._cells[-1]:
            self._cells[-1] = unspent - depth
        elif tokens < 1:
            return False
        self._admitted.add(cost)
        return True

    def queue(self, ready_at: float, seconds: float) -> float:
        """First come, first served. Returns when a turn of this length ends."""
        busy_s = self._admitted.total()
        if (begins_at := busy_s + self._cells[-1]) < ready_at:  # the last cell holds the time spent idle
            begins_at, self._cells[-1] = ready_at, ready_at - busy_s
        self._admitted.add(seconds)
        return begins_at + seconds


class BusyKeys:
    """Until when each key is being written. Keys that share a place forget each other."""

    def __init__(self) -> None:
        self._cells = memoryview(mmap.mmap(-1, BUSY_KEYS * 2 * 8)).cast("d")

    def occupy(self, key: str, until: float) -> None:
        place, mark = self._place_of(key)
        self._cells[place], self._cells[place + 1] = mark, until

    def is_busy(self, key: str, moment: float) -> bool:
        place, mark = self._place_of(key)
        return self._cells[place] == mark and moment < self._cells[place + 1]

    def _place_of(self, key: str) -> tuple[int, float]:
        mark, place = divmod(xxh3_64_intdigest(key.encode()), BUSY_KEYS)
        return 2 * place, float(mark)


class Tallies:
    """Made before the workers are forked."""

    def __init__(self, workers: int) -> None:
        self.busy_keys = BusyKeys()
        self._workers = workers
        self._slot_cells = 3 * workers + 1
        self._cells = memoryview(mmap.mmap(-1, SLOTS * self._slot_cells * 8)).cast("d")
        self._lock_file = tempfile.TemporaryFile()  # noqa: SIM115 - open for the life of the store

    def slot(self, number: int, worker: int = 0) -> Slot:
        return Slot(self._cells[number * self._slot_cells : (number + 1) * self._slot_cells], self._workers, worker)

    @contextmanager
    def locked(self) -> Iterator[None]:
        fcntl.lockf(self._lock_file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.lockf(self._lock_file, fcntl.LOCK_UN)
