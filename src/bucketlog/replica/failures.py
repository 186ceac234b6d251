"""By how much failed polls slow the next ones. There is no I/O and no clock here.

An overloaded bucket refuses a share of all requests, so the pace slows with that share, taken over enough polls that a
few failures by chance count for little. A run of failures is an outage instead, and most of those are short. So it
slows the pace only by how long it has lasted, and the first answer ends it.
"""

import math
from typing import Final

from msgspec import Struct

GREATEST_SLOWDOWN: Final = 8.0

POLL_WEIGHT: Final = 0.02  # in the share
_IGNORED_SHARE: Final = 0.05
_OVERLOAD_FACTOR: Final = 3.0  # which a share of 36% gives
_OUTAGE_POLLS: Final = 3  # in a row
_OUTAGE_SCALE_S: Final = 13.0  # an outage adds a second between polls after this long, and the most after twice it


def outage_pause_s(age_s: float) -> float:
    """What an outage of that age adds between tries."""
    return min(GREATEST_SLOWDOWN - 1, (age_s / _OUTAGE_SCALE_S) ** 3)


class Failures(Struct, frozen=True, array_like=True, gc=False):
    """Those of a machine's recent polls."""

    share: float = 0.0  # without the later polls of an outage
    in_a_row: int = 0
    since: float = math.inf  # the first of those
    outage_s: float = 0.0  # which they add between polls

    def after_failure(self, now: float, weight: float = POLL_WEIGHT) -> "Failures":
        in_a_row, since = self.in_a_row + 1, min(self.since, now)
        share = self.share + weight * (1 - self.share) * (in_a_row <= _OUTAGE_POLLS)
        return Failures(share, in_a_row, since, outage_pause_s(now - since) * (in_a_row >= _OUTAGE_POLLS))

    def after_answer(self, weight: float = POLL_WEIGHT) -> "Failures":
        return Failures(self.share * (1 - weight))

    @property
    def are_frequent(self) -> bool:
        return self.in_a_row > 0 or self.share > _IGNORED_SHARE

    @property
    def pace_factor(self) -> float:
        """It grows faster than retries add requests, so the more are refused, the fewer are sent."""
        return 1.0 if self.share <= _IGNORED_SHARE else (1 + _IGNORED_SHARE - self.share) ** -3

    @property
    def slowdown(self) -> float:
        """Above 1 in an outage or an overload, when other work gives way too."""
        return min(GREATEST_SLOWDOWN, max(1, self.pace_factor / _OVERLOAD_FACTOR) + self.outage_s)
