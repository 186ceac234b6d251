"""What a process does when a bucket that its fleet can overload refuses it. There is no I/O here.

S3 has no priorities: it refuses a share of all requests, so whoever tries again soonest is served. The log needs only
its combiner and deputy to get through, and the leases only their few watchers, so those insist. Any other gives way, by
the share of its own requests that were refused: it pauses after each refusal, and after many it spaces out its reads
too. The longest pause is two of the store's paces, in each of which the bucket can answer every machine once.
See journal/storms.md.
"""

import math
from typing import Final

from bucketlog.environment import Environment

_PAUSE_A_REFUSAL_S: Final = 0.1
_UNLUCKY_WEIGHT: Final = 3.0  # so many recent refusals are common in a mild overload, which long pauses would not end
_GROWTH: Final = 1.6  # with each one beyond those
_LONGEST_PACES: Final = 2
_LONGEST_PAUSE_S: Final = 4.0  # since a small budget makes a slow pace too
_READS_A_PAUSE, _MOST_CLAIMS = 4, 16
_KEPT_BY_AN_ANSWER, _HALF_LIFE_S = 0.95, 6.0  # of a refusal's weight
_LEAST_WEIGHT, _MOST_WEIGHT = 0.25, 9.0


class Refusals:
    def __init__(self, env: Environment) -> None:
        self._env = env
        self.pace_s = 0.0  # the store's, if its polls leave few of the bucket's reads
        self.is_combining = False
        self.watches = 0  # of its sweepers, which take a long pause for an outage. A fleet has few
        self.showing = 0  # polls whose rounds are being applied, and may need an attachment
        self.waiting_writes = 0  # each of which has the claim of a process
        self._weight, self._weighed_at = 0.0, -math.inf
        self._turn_at = -math.inf

    def note(self) -> None:
        self._weight, self._weighed_at = min(self._recent() + 1, _MOST_WEIGHT), self._env.now()

    def note_storm(self) -> None:
        """A post was refused. Only thousands of writers at once reach that limit."""
        self._weight, self._weighed_at = _MOST_WEIGHT, self._env.now()

    def note_answer(self) -> None:
        self._weight *= _KEPT_BY_AN_ANSWER

    @property
    def must_insist(self) -> bool:
        return (self.is_combining or self.watches > 0) and self.pace_s > 0

    @property
    def pause_s(self) -> float:
        """On average. It is 0 where reads are ample, for one that insists, and once refusals have stopped."""
        if self.must_insist or self.showing or not self.pace_s or (weight := self._recent()) < _LEAST_WEIGHT:
            return 0.0
        grown_s = _PAUSE_A_REFUSAL_S * min(weight, _UNLUCKY_WEIGHT) * _GROWTH ** max(0.0, weight - _UNLUCKY_WEIGHT)
        pause_s = min(_LONGEST_PAUSE_S, _LONGEST_PACES * self.pace_s, grown_s)
        return pause_s / min(_MOST_CLAIMS, max(1, self.waiting_writes))

    def take_turn(self) -> float:
        """0 if a read may leave now. Otherwise the seconds after which to ask again."""
        if not (pause_s := self.pause_s) or self._recent() <= _UNLUCKY_WEIGHT:
            return 0.0
        if (left_s := self._turn_at + pause_s / _READS_A_PAUSE - (now := self._env.now())) > 0.001:
            return left_s
        self._turn_at = now
        return 0.0

    def _recent(self) -> float:
        return self._weight * math.pow(0.5, max(0.0, self._env.now() - self._weighed_at) / _HALF_LIFE_S)
