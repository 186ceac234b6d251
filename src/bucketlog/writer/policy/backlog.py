"""A process's unordered writes that wait for the log, and how long a new one would. There is no I/O here.

If more come than the log takes, each would be posted just before its timeout, and then withdrawn, which takes the turn
of another. So one that could not be through in time is refused as it is called. See journal/overload.md.
"""

from collections import deque
from typing import Final

_SHORTEST_S, _LONGEST_S = 2.0, 5.0  # over which the rate is taken
_STALL_S: Final = 2.0  # with no decision. That is an outage or a takeover, which writes sit out


class Backlog:
    def __init__(self) -> None:
        self.waiting = 0
        self._decided_at: deque[float] = deque()  # since more have been waiting than may be posted

    def note_decided(self, now: float, most_posted: int) -> None:
        times = self._decided_at
        if self.waiting <= most_posted:  # the rate is then the caller's, and says nothing of the log's
            return times.clear()
        if times and now - times[-1] > _STALL_S:
            times.clear()
        times.append(now)
        while now - times[0] > _LONGEST_S:
            times.popleft()

    def wait_s(self, now: float) -> float:
        """0 unless the log has been taking them steadily."""
        times = self._decided_at
        is_steady = times and now - times[0] >= _SHORTEST_S and now - times[-1] <= _STALL_S
        return self.waiting * (now - times[0]) / len(times) if is_steady else 0.0
