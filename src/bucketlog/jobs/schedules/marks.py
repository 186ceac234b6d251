"""Reads a schedule's mark, in today's shape or in those of format 1. Nothing else knows the old ones."""

from functools import lru_cache
from typing import Final

from msgspec import Struct

from bucketlog.jobs.cron import Mark
from bucketlog.jobs.ledger import ledger

_OLD_STOPPED: Final = 32_503_680_000  # the year 3000
_OLD_OFFSET_BIAS_MINUTES: Final = 2000
_OLD_FRACTION: Final = 10_000


class SubmittedThrough(Struct, frozen=True, gc=False):
    """The first release's mark. Slots up to this time were submitted, but it does not say by which schedule."""

    time: int


@lru_cache(maxsize=256)  # marks that moved together are equal
def decode(value: bytes) -> Mark | SubmittedThrough | None:
    """None if no slot is to come."""
    if value == b"null":
        return None
    if value.startswith(b"["):
        return ledger.decode(value, Mark)
    # A number with decimals is the second before the slot, and they hold its offset from UTC.
    seconds, fraction = divmod(round(ledger.decode(value, float) * _OLD_FRACTION), _OLD_FRACTION)
    if not fraction:
        return SubmittedThrough(seconds)
    return Mark(seconds + 1, (fraction - _OLD_OFFSET_BIAS_MINUTES) * 60) if seconds + 1 < _OLD_STOPPED else None
