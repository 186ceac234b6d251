"""A resource limit by which a holder marks its descendants, on Linux.

The kernel has not enforced the soft `RLIMIT_LOCKS` since 2.4.25, and it survives `env -i`, `setsid`, closed descriptors
and the death of every ancestor. A holder sets it to a hash of its name and the number of its current *period*. A period
begins with each block, and when a loss is forgotten. So a descendant knows which blocks may have started it.
"""

import resource
import sys
import zlib
from contextlib import suppress
from typing import Final, NamedTuple

_RLIMIT_LOCKS: Final = 10
_PERIOD_BITS: Final = 29
_LIMITS: Final = range(1 << 61, 1 << 62)  # those of keepers' commands are higher

LAST_PERIOD: Final = (1 << _PERIOD_BITS) - 1  # in a limit, it stands for all later ones too


class HolderLimit(NamedTuple):
    holder_hash: int
    period: int

    def names(self, holder: str) -> bool:
        return _hash(holder) == self.holder_hash


def set_limit(holder: str, period: int) -> None:
    if sys.platform == "linux":
        with suppress(OSError, ValueError):  # the hard limit has been lowered
            limit = _LIMITS.start | _hash(holder) << _PERIOD_BITS | min(period, LAST_PERIOD)
            resource.setrlimit(_RLIMIT_LOCKS, (limit, resource.getrlimit(_RLIMIT_LOCKS)[1]))


def limit_of(pid: int) -> HolderLimit | None:
    if sys.platform == "linux" and pid:
        with suppress(OSError):
            if (limit := resource.prlimit(pid, _RLIMIT_LOCKS)[0]) in _LIMITS:
                return HolderLimit(*divmod(limit - _LIMITS.start, 1 << _PERIOD_BITS))
    return None


def _hash(holder: str) -> int:
    return zlib.crc32(holder.encode())
