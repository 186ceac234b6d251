"""How far a runner lowers its commands' priority, so that they leave it the CPU to renew their leases."""

import math
from typing import Final

from bucketlog.leases.deadline import Timing

_CPU_PER_RENEWAL_S: Final = 0.016  # one takes 1 ms; the rest allows for other programs on the same cores
_WEIGHT_PER_STEP: Final = 1.25  # of nice, in Linux's scheduler
_NICEST: Final = 19


def niceness_of_commands(concurrency: int, cores: int, ttl_s: float) -> int:
    """0 unless there are dozens to a core. Each adds a lease to renew, and may take a share from the renewer."""
    needed_share = concurrency * _CPU_PER_RENEWAL_S / Timing(ttl_s, ttl_s).renewal_s
    equal_share = cores / concurrency
    return max(0, min(_NICEST, math.ceil(math.log(needed_share / equal_share, _WEIGHT_PER_STEP))))
