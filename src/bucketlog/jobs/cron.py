"""A schedule's slots, as whole seconds since the epoch, and the mark of how far it has got. No I/O."""

import math
import re
from bisect import bisect_left
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from datetime import timezone as fixed_zone
from functools import cache, lru_cache
from importlib.resources import files
from itertools import takewhile
from typing import Final
from zoneinfo import ZoneInfo

from cronsim import CronSim, CronSimError
from msgspec import Struct

from bucketlog.errors import InvalidInput

MAX_MISSED_SLOTS: Final = 1000
ON_TIME_S: Final = 300.0  # a slot older than this was missed

_DAY_S: Final = 86_400
_FIELD_SIZES: Final = {"second": 60, "minute": 60, "hour": 24, "day": 31, "month": 12, "weekday": 7}
_NICKNAMES: Final = {
    "@hourly": "0 * * * *",
    "@daily": "0 0 * * *",
    "@midnight": "0 0 * * *",
    "@weekly": "0 0 * * 0",
    "@monthly": "0 0 1 * *",
    "@yearly": "0 0 1 1 *",
    "@annually": "0 0 1 1 *",
}


def require_schedule(schedule: object, timezone: object) -> None:
    if not isinstance(schedule, str) or not isinstance(timezone, str):
        raise InvalidInput('`schedule` and `timezone` must be text, such as "0 2 * * *" and "Europe/Paris".')
    try:
        _zone(timezone)
    except (KeyError, ValueError, OSError):
        raise InvalidInput(f'There is no time zone {timezone!r}. Use a name like "Europe/Paris".') from None
    try:
        if len(fields(schedule)) != 6:
            raise ValueError(f"it must have five or six fields, or be one of {', '.join(_NICKNAMES)}")
        next_slot(schedule, timezone, 0)
    except (CronSimError, ValueError) as error:
        raise InvalidInput(f'{schedule!r} is not a cron schedule like "0 2 * * *": {error}.') from None


def require_fitting_steps(schedule: str) -> None:
    """Only of definitions: a schedule that an older release stored goes on as it ran."""
    for (unit, size), field in zip(_FIELD_SIZES.items(), fields(schedule), strict=True):
        if (step := max(map(int, re.findall(r"/(\d+)", field)), default=0)) > size:
            raise InvalidInput(
                f"{schedule!r} would not run every {step} {unit}s, since a step starts again after {size}. "
                'Use the next field, as "0 */2 * * *" does for every 120 minutes, or give each time a job of its own.'
            )


def zone_name(timezone: str) -> str:
    """The name as the zone data spells it. Only a disk that ignores case, as a Mac's does, would find "utc"."""
    return _zone_names().get(timezone.casefold(), timezone)


@cache
def _zone_names() -> dict[str, str]:
    return {name.casefold(): name for name in files("tzdata").joinpath("zones").read_text().split()}


def _zone(timezone: str) -> ZoneInfo:
    return ZoneInfo(zone_name(timezone))


@lru_cache(maxsize=4096)
def next_slot(schedule: str, timezone: str, after: float) -> float:
    return next(_slots_after(schedule, timezone, after), math.inf)


@lru_cache(maxsize=4096)
def previous_slot(schedule: str, timezone: str, before: int) -> int | None:
    if _follows_real_time(schedule):
        return next(_in_real_time(schedule, timezone, before, -1), None)
    earlier = _at_fixed_times(schedule, timezone, before + 60, reverse=True)
    return next((slot for slot in earlier if slot < before), None)


@lru_cache(maxsize=256)
def slots_to_submit(schedule: str, timezone: str, missed: str, after: float, now: int) -> list[int]:
    """Those in (after, now] that the policy keeps. Only the end of a long gap is walked."""
    wanted = most_kept(missed)
    if missed == "skip":
        after = max(after, now - ON_TIME_S)
    reach_s = 60.0
    while True:
        start = max(after, now - reach_s)
        slots = list(takewhile(lambda slot: slot <= now, _slots_after(schedule, timezone, start)))
        if len(slots) >= wanted or start == after:
            return slots[-wanted:]
        reach_s *= 2


def slot_id(name: str, slot: int) -> str:
    return f"{name}@{datetime.fromtimestamp(slot, UTC):%Y-%m-%dT%H:%M:%SZ}"


def slot_of(name: str, id: str) -> int | None:
    its_name, _, time = id.rpartition("@")
    try:
        return int(datetime.strptime(time, "%Y-%m-%dT%H:%M:%S%z").timestamp()) if its_name == name else None
    except ValueError:
        return None


def most_kept(missed: str) -> int:
    return MAX_MISSED_SLOTS if missed == "all" else 1


@lru_cache(maxsize=4096)
def fields(schedule: str) -> tuple[str, ...]:
    """Its six fields, from the second to the day of the week."""
    given = tuple(_expression(schedule).upper().split())
    return ("0", *given) if len(given) == 5 else given


def runs_every_hour(schedule: str) -> bool:
    return fields(schedule)[2] == "*"


def runs_all_day(schedule: str) -> bool:
    return fields(schedule)[2].startswith("*")


def _follows_real_time(schedule: str) -> bool:
    return runs_all_day(schedule) or fields(schedule)[1].startswith("*")


def _expression(schedule: str) -> str:
    return _NICKNAMES.get(schedule.strip(), schedule)


def _slots_after(schedule: str, timezone: str, after: float) -> Iterator[int]:
    if _follows_real_time(schedule):
        yield from _in_real_time(schedule, timezone, math.floor(after), 1)
        return
    for slot in _at_fixed_times(schedule, timezone, after - 60):
        # From inside a repeated hour, the library can answer with that hour's first pass.
        if slot > after:
            after = slot
            yield slot


def _at_fixed_times(schedule: str, timezone: str, start: float, *, reverse: bool = False) -> Iterator[int]:
    """The library runs a fixed time once through a change of the clocks only if it is given five fields."""
    local = datetime.fromtimestamp(start, _zone(timezone))
    minutes = CronSim(" ".join(fields(schedule)[1:]), local, reverse=reverse)
    seconds = sorted(CronSim(_expression(schedule), local).seconds, reverse=reverse)
    return (int(moment.timestamp()) + second for moment in minutes for second in seconds)


def _in_real_time(schedule: str, timezone: str, start: int, step: int) -> Iterator[int]:
    """The slots after `start`, or before it if `step` is -1.

    The library is asked about one offset from UTC at a time. It skips slots or never returns where clocks change by
    half an hour, or at a quarter to.
    """
    while True:
        offset_s = _utc_offset_s(timezone, start + step)
        local = datetime.fromtimestamp(start, fixed_zone(timedelta(seconds=offset_s)))
        for moment in CronSim(_expression(schedule), local, reverse=step < 0):
            slot = int(moment.timestamp())
            if (change := _first_change(timezone, offset_s, range(start + step, slot + step, step))) is not None:
                start = change - step
                break
            yield (start := slot)
        else:
            return


def _first_change(timezone: str, offset_s: int, times: range) -> int | None:
    """The first of the times with another offset. Clocks never change twice in a day."""

    def has_changed(time: int) -> bool:
        return _utc_offset_s(timezone, time) != offset_s

    days = (times[at : at + _DAY_S] for at in range(0, len(times), _DAY_S))
    return next((day[bisect_left(day, True, key=has_changed)] for day in days if has_changed(day[-1])), None)


class Mark(Struct, frozen=True, array_like=True, gc=False):
    """A schedule's next slot, as an instant and as a local time.

    The instant makes every runner submit that slot at the same moment under the same id. The local time lets a runner
    with other zone data go on from there without repeating or dropping a slot.
    """

    slot: int
    utc_offset_s: int


def mark_at(timezone: str, slot: float) -> Mark | None:
    """None for the slot that never comes."""
    return Mark(int(slot), _utc_offset_s(timezone, slot)) if slot < math.inf else None


@lru_cache(maxsize=256)
def advance(schedule: str, timezone: str, missed: str, mark: Mark, now: int) -> tuple[list[int], Mark | None]:
    """The slots to submit, now that the mark's has come, and the mark after them."""
    here = _own_instant(schedule, timezone, mark)
    # This zone data may put the following slots before the marked one. They then keep the mark's offset.
    lag_s = mark.slot - here if next_slot(schedule, timezone, here) <= mark.slot else 0
    slots = [mark.slot] if missed != "skip" or mark.slot > now - ON_TIME_S else []
    slots += [slot + lag_s for slot in slots_to_submit(schedule, timezone, missed, here, now - lag_s)]
    following = mark_at(timezone, next_slot(schedule, timezone, max(here, now - lag_s)))
    return slots[-most_kept(missed) :], following and Mark(following.slot + lag_s, following.utc_offset_s - lag_s)


def first_after(schedule: str, timezone: str, now: float, last: Mark | None) -> Mark | None:
    """The local time of `last` is past too, even if this zone or this zone data has yet to reach it."""
    after = max(int(now), _own_instant(schedule, timezone, last)) if last else int(now)
    return mark_at(timezone, next_slot(schedule, timezone, after))


@lru_cache(maxsize=256)
def before(schedule: str, timezone: str, mark: Mark) -> Mark | None:
    slot = previous_slot(schedule, timezone, _own_instant(schedule, timezone, mark))
    return None if slot is None else mark_at(timezone, slot)


def _own_instant(schedule: str, timezone: str, mark: Mark) -> int:
    """When the mark's local time is, by this machine's zone data."""
    if runs_every_hour(schedule) or _utc_offset_s(timezone, mark.slot) == mark.utc_offset_s:
        return mark.slot
    local = datetime.fromtimestamp(mark.slot + mark.utc_offset_s, UTC)
    return int(local.replace(tzinfo=_zone(timezone)).timestamp())


def _utc_offset_s(timezone: str, time: float) -> int:
    return int((datetime.fromtimestamp(time, _zone(timezone)).utcoffset() or timedelta()).total_seconds())
