"""The store's budget for polls, and the pace at which it lets each machine poll.

Both come from one system record. Whoever makes a round copies the pace into `head`, so followers never read it.
"""

from typing import Final

import msgspec

from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, State, Writes, version_of
from bucketlog.tuning import Tuning

POLLING_KEY: Final = SYSTEM + b"polling"
_FAR_S: Final = 0.12
_TIGHT_PACE_MS: Final = 1250
_HARMLESS_SHARE, _GAIN = 0.1, 2.5  # a steeper response would overshoot, since a whole fleet makes it at once
_HALVING_CROWD: Final = 1000  # writers, whose needs are about half of the fleet's polls


class Polling(msgspec.Struct, frozen=True):
    """The owner's budget, and the last count of the fleet. A small fleet needs no count, and has none."""

    budget: float | None = None  # polls a second, for all machines together
    machines: float = 0.0  # with an awake checkout
    checkouts: float = 0.0  # awake
    counted_at: float = 0.0  # by the bucket's clock
    shares: float = 0.0  # the sum of those machines' `share_of_polls`

    @classmethod
    def of(cls, state: State) -> "Polling":
        return cls.decode(entry[0] if (entry := state.get(POLLING_KEY)) else None)

    @classmethod
    def decode(cls, value: bytes | None) -> "Polling":
        try:
            return msgspec.json.decode(value or b"{}", type=cls)
        except msgspec.DecodeError:
            return cls()

    def replacing(self, state: State, message: str) -> Request:
        writes = Writes([POLLING_KEY], [msgspec.json.encode(self)])
        return Request(writes, expect=[(POLLING_KEY, version_of(state, POLLING_KEY))], message=message)

    def polls_per_s(self, tuning: Tuning) -> float:
        """The default grows with the fleet, so that a bill is in proportion to those whom it serves."""
        by_machines = min(tuning.large_fleets_polls_per_s, tuning.polls_per_machine * self.machines)
        return self.budget or max(by_machines, min(tuning.most_polls_per_s, self._by_size(tuning)))

    def _by_size(self, tuning: Tuning) -> float:
        return max(tuning.least_polls_per_s, tuning.polls_per_checkout * self.checkouts)

    def pace_ms(self, tuning: Tuning) -> int:
        """Between the polls of a machine with one share; 0 if the budget lets every machine go at the quickest."""
        is_ample = self.machines <= self.polls_per_s(tuning) * tuning.busy_poll_s / 2
        return 0 if is_ample else self._gap_ms(self.polls_per_s(tuning), tuning.busy_poll_s)

    def mirror_pace_ms(self, tuning: Tuning) -> int:
        budget = tuning.mirror_budget_factor * (self.budget or self._by_size(tuning))
        return self._gap_ms(
            budget if self.budget else min(budget, tuning.most_mirror_polls_per_s), tuning.mirror_poll_s
        )

    def check_ms(self, tuning: Tuning) -> int:
        """Between such a machine's reads of `head` while it polls a mirror."""
        return self._gap_ms(min(tuning.mirror_checks_per_s, self.polls_per_s(tuning) / 3), tuning.mirror_check_s)

    def _gap_ms(self, per_s: float, least_s: float) -> int:
        return round(1000 * max(least_s, (self.shares or self.machines) / per_s))


def is_tight(pace_ms: int) -> bool:
    """Whether reads are scarce. By default that is in a fleet whose polls take about half of S3's, or more."""
    return pace_ms >= _TIGHT_PACE_MS


def fleets_slowdown(refused_share: float) -> float:
    """Of the pace, where reads are scarce. See journal/one-pace-for-a-fleet.md."""
    return 1 + _GAIN * max(0.0, refused_share - _HARMLESS_SHARE)


def crowds_stretch(crowd: int, tuning: Tuning) -> float:
    """The paces that a crowd adds between polls, where reads are scarce. See journal/a-large-fleets-peak.md."""
    return min(1.0, crowd / _HALVING_CROWD) if crowd >= tuning.burst_crowd else 0.0


def share_of_polls(checkouts: int, distance_s: float, tuning: Tuning) -> float:
    """A poll is worth more where many checkouts share it, and where the link already makes every commit late."""
    return float(checkouts**tuning.sharing_exponent) * (tuning.far_share if distance_s > _FAR_S else 1)


def machine_pace_s(pace_ms: int, checkouts: int, distance_s: float, tuning: Tuning, least_s: float = 0.0) -> float:
    """`least_s` is for a machine with one share, or for any in a fleet that is too small to be counted."""
    return max(least_s, pace_ms / 1000) / share_of_polls(checkouts, distance_s, tuning) if pace_ms else least_s
