"""Tells how many slots must try for a job at once, so that one of them is probably alive.

A runner that is killed leaves its slots in line, and they show only by letting a turn pass. One such death costs one
job a wait. But where runners are usually killed, as on spot machines, most jobs would pay it.
"""

import math
from collections import deque
from typing import Final, NamedTuple

_RETURN_S: Final = 6.0  # in which a living runner puts back a slot that was passed over
_KEPT_S, _KEPT_CLAIMS = 3600.0, 300
_LEAST_TURNS: Final = 3  # that dead slots have missed. Fewer may be one accident
_DELAYED_SHARE: Final = 0.01  # of jobs
_MOST_TRYING: Final = 24
_COUNT_KEPT_S: Final = 1.0


class _Turn(NamedTuple):
    commit: int
    at: float
    claims_before: int
    slots: list[bytes]  # that were passed over


class DeadSlots:
    def __init__(self) -> None:
        self.claims = 0
        self.absent: set[bytes] = set()  # passed over, and not back since
        self._turns: deque[_Turn] = deque()
        self._trying, self._counted_at = 1, -math.inf

    def note_passed(self, slot: bytes, commit: int, now: float) -> None:
        if not self._turns or self._turns[-1].commit != commit:
            self._forget(now)
            self._turns.append(_Turn(commit, now, self.claims, []))
        self._turns[-1].slots.append(slot)
        self.absent.add(slot)

    def trying(self, now: float) -> int:
        if self._turns and now >= self._counted_at + _COUNT_KEPT_S:
            self._forget(now)
            self._trying, self._counted_at = self._count(now), now
        return self._trying

    def _count(self, now: float) -> int:
        turns = [turn for turn in self._turns if now > turn.at + _RETURN_S]
        dead = [count for turn in turns if (count := len(self.absent.intersection(turn.slots)))]
        if len(dead) < _LEAST_TURNS:
            return 1
        seen = sum(len(turn.slots) for turn in turns) + 1 + self.claims - turns[0].claims_before
        return min(_MOST_TRYING, math.ceil(math.log(_DELAYED_SHARE) / math.log(sum(dead) / seen)))

    def _forget(self, now: float) -> None:
        turns = self._turns
        while turns and (now > turns[0].at + _KEPT_S or self.claims > turns[0].claims_before + _KEPT_CLAIMS):
            self.absent.difference_update(turns.popleft().slots)
