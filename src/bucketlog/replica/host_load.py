"""How much longer a process leaves between its advances while its host is short of cores.

An advance costs about as much CPU for ten rounds as for one. So on a full host, fewer advances show commits sooner.
"""

import math
from typing import Final

from bucketlog.environment import Environment
from bucketlog.protocol.head import CombinerInfo

_SAMPLE_S: Final = 0.3
_REMEMBERED_TURNS: Final = 3
_PROMPT_S: Final = 0.001
_TIMES_THE_WAIT: Final = 80
_LONGER_S_A_WRITER, _LARGEST_CROWD = 1.5e-4, 2000


class HostLoad:
    def __init__(self, env: Environment) -> None:
        self._env = env
        self._sampled_at = -math.inf
        self._queued = 0.0, 0
        self._wait_s = 0.0  # for a core, before each of its recent turns

    def advance_gap_s(self, combining: CombinerInfo) -> float:
        """0 with a core to spare. It is at most about the gap between a machine's polls when nothing hurries them."""
        if combining.crowd < self._env.tuning.burst_crowd:
            return 0.0  # a calm log cannot fill a host, so the waits are for other programs or for fellow watchers
        if (now := self._env.now()) >= self._sampled_at + _SAMPLE_S:
            (before_s, turns_before), (queued_s, turns) = self._queued, self._env.run_queue()
            weight = _REMEMBERED_TURNS + max(0, turns - turns_before)
            self._wait_s = (_REMEMBERED_TURNS * self._wait_s + max(0.0, queued_s - before_s)) / weight
            self._sampled_at, self._queued = now, (queued_s, turns)
        longest_s = self._env.tuning.quickest_poll_s + _LONGER_S_A_WRITER * min(combining.crowd, _LARGEST_CROWD)
        return min(longest_s, max(0.0, _TIMES_THE_WAIT * (self._wait_s - _PROMPT_S)))
