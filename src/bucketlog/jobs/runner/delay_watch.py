"""Notices delays that a wrong clock has put far ahead, and says what is really left of them.

A delay began before this runner first saw it, so the time that it has counted since is over, whatever any date says.
"""

import math
from typing import NamedTuple

from bucketlog.bucket.timekeeping import MARGIN_S, Timekeeper


class Delay(NamedTuple):
    began_at: float  # as its writer dated it
    due_at: float
    seen_at: float  # by this process's clock

    @property
    def watched_out_at(self) -> float:
        return self.seen_at + self.due_at - self.began_at

    def redate_at(self, clock: Timekeeper) -> float:
        """A date that is behind would shorten it, so a runner that cannot prove its own waits the whole delay."""
        return self.seen_at if clock.is_proven else self.watched_out_at


class DelayWatch:
    """By the key that each job waits under."""

    def __init__(self) -> None:
        self._delays: dict[bytes, Delay] = {}
        self._last_began_at = -math.inf  # none began later

    def note(self, key: bytes, delay: Delay) -> None:
        self._delays[key] = delay
        self._last_began_at = max(self._last_began_at, delay.began_at)

    def forget(self, key: bytes) -> None:
        self._delays.pop(key, None)

    def misdated(self, clock: Timekeeper) -> dict[bytes, Delay]:
        """Those said to have begun at a time that is still to come."""
        if self._last_began_at <= (latest := clock.latest_likely() + MARGIN_S):
            return {}
        self._last_began_at = max((delay.began_at for delay in self._delays.values()), default=-math.inf)
        return {key: delay for key, delay in self._delays.items() if delay.began_at > latest}
