"""How many jobs a runner may hold and still get the CPU to renew their leases.

Each job that computes adds a lease to renew, and shrinks the renewer's share of a core. So the number that is safe
whatever the jobs do is a square root. Beyond it, a runner doubles its jobs while they leave it enough of a core.
"""

import math
import sys
from collections import deque
from typing import Final

from bucketlog.environment import Environment
from bucketlog.leases.deadline import Timing

_RENEWAL_CPU_S: Final = 0.004  # a lease's first takes up to four requests, at 1 ms each on a crowded core
_MOST_RIVALS: Final = 4  # seconds that the runner waits for a core, for each that it runs
_LOOK_S: Final = 0.5
_LOOKS_KEPT: Final = 3  # a job has one interval to start computing, and the next to show it


class Admission:
    """Use it on the runner's thread. It sets no limit where the system does not tell how long a thread has waited."""

    def __init__(self, env: Environment, ttl_s: float) -> None:
        self._env = env
        self._looked_at, self._ran_s, self._waited_s = env.now(), env.cpu_s(), env.cpu_wait_s()
        leases_per_core = Timing(ttl_s, env.tuning.max_ttl_s).renewal_s / _RENEWAL_CPU_S
        self._safe_jobs = sys.maxsize if self._waited_s is None else math.ceil(math.sqrt(env.cores() * leases_per_core))
        self._started = deque([0], _LOOKS_KEPT)
        self.most_jobs = self._safe_jobs
        self.is_short_of_cpu = False

    @property
    def look_again_at(self) -> float:
        return self._looked_at + _LOOK_S

    def look(self, started_jobs: int) -> None:
        if (now := self._env.now()) < self.look_again_at:
            return
        self._looked_at = now
        if self._waited_s is None or (waited_s := self._env.cpu_wait_s()) is None:
            return
        ran_s = self._env.cpu_s()
        self.is_short_of_cpu = waited_s - self._waited_s > _MOST_RIVALS * (ran_s - self._ran_s)
        self._ran_s, self._waited_s = ran_s, waited_s
        self._started.append(started_jobs)
        self.most_jobs = max(self._safe_jobs, 0 if self.is_short_of_cpu else 2 * min(self._started))
