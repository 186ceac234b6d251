"""How long a runner has had no job. Only time in which the bucket kept confirming that counts."""

import math


class Idleness:
    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = self._left_s = timeout_s
        self._counted_to = math.inf

    @property
    def ends_at(self) -> float:
        """If the bucket confirms it then."""
        return self._counted_to + self._left_s

    def note_job(self, now: float) -> None:
        self._left_s, self._counted_to = self._timeout_s, now

    def count(self, now: float, confirmed_at: float, longest_gap_s: float) -> None:
        if self._counted_to == math.inf:
            self.note_job(now)
        elif (gap_s := confirmed_at - self._counted_to) > 0:
            self._left_s -= gap_s if gap_s <= longest_gap_s else 0
            self._counted_to = confirmed_at

    @property
    def is_over(self) -> bool:
        return self._left_s <= 0
