"""Counts delays out by the boot clock, so that a wrong date cannot make them much longer than was asked.

A delay began before this runner first saw it, so the time that it has counted since is over, whatever any date says.
"""

import heapq
import math
from typing import Final, NamedTuple

from bucketlog.bucket.timekeeping import MARGIN_S, SURE_SHARE, Timekeeper

_DATES_FIRST_S: Final = 0.5  # right dates have ended it by then, and need no commit for that


class Delay(NamedTuple):
    began_at: float  # as its writer dated it
    due_at: float
    seen_at: float  # by this process's clock

    def left_s(self, now: float) -> float:
        return self.due_at - self.began_at - (now - self.seen_at) * SURE_SHARE

    @property
    def counted_out_at(self) -> float:
        return self.seen_at + self.left_s(self.seen_at) / SURE_SHARE + _DATES_FIRST_S


class DelayWatch:
    """By the key that each job waits under."""

    def __init__(self) -> None:
        self._delays: dict[bytes, Delay] = {}
        self._ends: list[tuple[float, bytes, Delay]] = []  # a heap, which may still have some that are forgotten
        self._last_began_at = -math.inf  # none began later

    def note(self, key: bytes, delay: Delay) -> None:
        self._delays[key] = delay
        self._last_began_at = max(self._last_began_at, delay.began_at)
        heapq.heappush(self._ends, (delay.counted_out_at, key, delay))

    def forget(self, key: bytes) -> None:
        self._delays.pop(key, None)

    def next_redating_at(self, clock: Timekeeper) -> float:
        while self._ends and self._delays.get(self._ends[0][1]) != self._ends[0][2]:
            heapq.heappop(self._ends)
        seen = (delay.seen_at for delay in self._misdated(clock).values())
        return min(seen, default=self._ends[0][0] if self._ends else math.inf)

    def to_redate(self, clock: Timekeeper, now: float) -> dict[bytes, Delay]:
        counted_out = {key: delay for key, delay in self._delays.items() if delay.counted_out_at <= now}
        return counted_out | self._misdated(clock)

    def _misdated(self, clock: Timekeeper) -> dict[bytes, Delay]:
        """Those said to have begun at a time that is still to come. The next runner may not stay to count them out."""
        if not clock.is_proven or self._last_began_at <= (latest := clock.delays_begin() + MARGIN_S):
            return {}
        self._last_began_at = max((delay.began_at for delay in self._delays.values()), default=-math.inf)
        return {key: delay for key, delay in self._delays.items() if delay.began_at > latest}
