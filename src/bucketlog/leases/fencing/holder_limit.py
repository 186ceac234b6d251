"""A resource limit by which a holder marks its descendants, on Linux.

The kernel has not enforced the soft `RLIMIT_LOCKS` since 2.4.25, and it survives `env -i`, `setsid`, closed descriptors
and the death of every ancestor. A holder sets it to a hash of its name once it has a file. So a marked program that
cannot see that file knows that it is missing something.
"""

import os
import re
import resource
import sys
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Final

_RLIMIT_LOCKS: Final = 10
_LIMITS: Final = range(1 << 60, (1 << 60) + (1 << 32))  # those of keepers' commands are higher
_SOFT_LIMIT: Final = re.compile(rb"^Max file locks +([0-9]+)", re.MULTILINE)
_MOST_LISTINGS: Final = 10


def limit_for(holder: str) -> int:
    return _LIMITS[zlib.crc32(holder.encode())]


def set_limit(holder: str | None) -> None:
    """None takes the mark off."""
    if sys.platform == "linux":
        with suppress(OSError, ValueError):  # the hard limit has been lowered
            hard = resource.getrlimit(_RLIMIT_LOCKS)[1]
            resource.setrlimit(_RLIMIT_LOCKS, (limit_for(holder) if holder else hard, hard))


def limit_of(pid: int) -> int | None:
    """None unless a holder has set it."""
    if sys.platform == "linux" and pid:
        with suppress(OSError):
            return limit if (limit := resource.prlimit(pid, _RLIMIT_LOCKS)[0]) in _LIMITS else None
    return None


def others_limits() -> set[int]:
    """Those of the other processes that this one can see, whoever runs them."""
    limits, seen = set[int](), {str(os.getpid())}
    for _ in range(_MOST_LISTINGS if os.path.exists("/proc/self/limits") else 0):
        # One may have forked and exited since the last listing.
        if not (new := set(filter(str.isdigit, os.listdir("/proc"))) - seen):
            break
        seen |= new
        for pid in new:
            with suppress(OSError):
                if found := _SOFT_LIMIT.search(Path(f"/proc/{pid}/limits").read_bytes()):
                    limits.add(int(found[1]))
    return limits
