"""A resource limit by which a holder marks its descendants, on Linux.

The kernel has not enforced the soft `RLIMIT_LOCKS` since 2.4.25, and it survives `env -i`, `setsid`, closed descriptors
and the death of every ancestor. A holder sets it to a hash of its name and the number of its current *period*. A period
begins with each block, and when a loss is forgotten. So a descendant knows which blocks may have started it.
Periods are odd while the holder has a lease or an unforgotten loss, which thus shows even without its file.
"""

import os
import re
import resource
import sys
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

_RLIMIT_LOCKS: Final = 10
_PERIOD_BITS: Final = 29
_LIMITS: Final = range(1 << 61, 1 << 62)  # those of keepers' commands are higher
_SOFT_LIMIT: Final = re.compile(rb"^Max file locks +([0-9]+)", re.MULTILINE)
_MOST_LISTINGS: Final = 10

FIRST_PERIOD: Final = 1 << (_PERIOD_BITS - 1) | 1  # release 0.3.0 counts from 0, and its odd ones mean nothing
LAST_PERIOD: Final = (1 << _PERIOD_BITS) - 1  # in a limit, it stands for all later ones too


class HolderLimit(NamedTuple):
    holder_hash: int
    period: int

    def names(self, holder: str) -> bool:
        return hash_of(holder) == self.holder_hash


def set_limit(holder: str, period: int) -> None:
    if sys.platform == "linux":
        with suppress(OSError, ValueError):  # the hard limit has been lowered
            limit = _LIMITS.start | hash_of(holder) << _PERIOD_BITS | min(period, LAST_PERIOD)
            resource.setrlimit(_RLIMIT_LOCKS, (limit, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def limit_of(pid: int) -> HolderLimit | None:
    if sys.platform == "linux" and pid:
        with suppress(OSError):
            return _decode(resource.prlimit(pid, _RLIMIT_LOCKS)[0])
    return None


def is_under_leases(period: int) -> bool:
    return period >= FIRST_PERIOD and period % 2 == 1


def others_limits() -> set[HolderLimit]:
    """Those of the other processes that this one can see, whoever runs them."""
    limits, seen = set[HolderLimit](), {str(os.getpid())}
    for _ in range(_MOST_LISTINGS if os.path.exists("/proc/self/limits") else 0):
        # One may have forked and exited since the last listing.
        if not (new := set(filter(str.isdigit, os.listdir("/proc"))) - seen):
            break
        seen |= new
        for pid in new:
            with suppress(OSError):
                found = _SOFT_LIMIT.search(Path(f"/proc/{pid}/limits").read_bytes())
                if found and (limit := _decode(int(found[1]))):
                    limits.add(limit)
    return limits


def _decode(limit: int) -> HolderLimit | None:
    return HolderLimit(*divmod(limit - _LIMITS.start, 1 << _PERIOD_BITS)) if limit in _LIMITS else None


def hash_of(holder: str) -> int:
    return zlib.crc32(holder.encode())
