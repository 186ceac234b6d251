"""How far a schedule has got: its next slot, as an instant and as a local time. No I/O.

The instant makes every runner submit that slot at the same moment under the same id. The local time lets a runner
with other zone data go on from there without repeating or dropping a slot.
"""

from datetime import UTC, datetime, timedelta
from functools import lru_cache
from typing import Final
from zoneinfo import ZoneInfo

from msgspec import Struct

from bucketlog.jobs import cron, ledger

_NEVER: Final = 32_503_680_000  # the year 3000
_OFFSET_BIAS_MINUTES: Final = 2000
_FRACTION: Final = 10_000


class Mark(Struct, frozen=True, array_like=True, gc=False):
    slot: int
    utc_offset_s: int

    def encode(self) -> bytes:
        """A time just before the slot, which 0.1.0 takes to mean that it must submit nothing earlier."""
        return b"%d.%04d" % (self.slot - 1, self.utc_offset_s // 60 + _OFFSET_BIAS_MINUTES)


class OldMark(Struct, frozen=True, gc=False):
    """As 0.1.0 leaves it. Slots up to this time were submitted, but it does not say by which schedule."""

    through: int


STOPPED: Final = Mark(_NEVER, 0)


@lru_cache(maxsize=256)  # marks that moved together are equal
def decode(value: bytes) -> Mark | OldMark:
    seconds, fraction = divmod(round(ledger.decode(value, float) * _FRACTION), _FRACTION)
    return Mark(seconds + 1, (fraction - _OFFSET_BIAS_MINUTES) * 60) if fraction else OldMark(seconds)


def mark_at(timezone: str, slot: float) -> Mark:
    return Mark(int(slot), _utc_offset_s(timezone, slot)) if slot < _NEVER else STOPPED


@lru_cache(maxsize=256)
def advance(schedule: str, timezone: str, missed: str, mark: Mark, now: int) -> tuple[list[int], Mark]:
    """The slots to submit, now that the mark's has come, and the mark after them."""
    here = _own_instant(schedule, timezone, mark)
    # This zone data may put the following slots before the marked one. They then keep the mark's offset.
    lag_s = mark.slot - here if cron.next_slot(schedule, timezone, here) <= mark.slot else 0
    slots = [mark.slot] if missed != "skip" or mark.slot > now - cron.ON_TIME_S else []
    slots += [slot + lag_s for slot in cron.slots_to_submit(schedule, timezone, missed, here, now - lag_s)]
    following = mark_at(timezone, cron.next_slot(schedule, timezone, max(here, now - lag_s)))
    return slots[-cron.most_kept(missed) :], Mark(following.slot + lag_s, following.utc_offset_s - lag_s)


def first_after(schedule: str, timezone: str, now: float, last: Mark | None) -> Mark:
    """The local time of `last` is past too, even if this zone or this zone data has yet to reach it."""
    after = max(int(now), _own_instant(schedule, timezone, last)) if last else int(now)
    return mark_at(timezone, cron.next_slot(schedule, timezone, after))


@lru_cache(maxsize=256)
def before(schedule: str, timezone: str, mark: Mark) -> Mark | None:
    slot = cron.previous_slot(schedule, timezone, _own_instant(schedule, timezone, mark))
    return None if slot is None else mark_at(timezone, slot)


def _own_instant(schedule: str, timezone: str, mark: Mark) -> int:
    """When the mark's local time is, by this machine's zone data."""
    if cron.runs_every_hour(schedule) or _utc_offset_s(timezone, mark.slot) == mark.utc_offset_s:
        return mark.slot
    local = datetime.fromtimestamp(mark.slot + mark.utc_offset_s, UTC)
    return int(local.replace(tzinfo=ZoneInfo(timezone)).timestamp())


def _utc_offset_s(timezone: str, time: float) -> int:
    return int((datetime.fromtimestamp(time, ZoneInfo(timezone)).utcoffset() or timedelta()).total_seconds())
