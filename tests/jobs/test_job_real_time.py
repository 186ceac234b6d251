"""A schedule whose minute or hour starts with `*` has a slot whenever the local clock shows one of its times."""

from datetime import UTC, datetime
from itertools import pairwise
from zoneinfo import ZoneInfo

import pytest

from bucketlog.jobs import cron

CHANGES = [
    ("Australia/Lord_Howe", "2027-04-03"),
    ("Australia/Lord_Howe", "2027-10-02"),
    ("Pacific/Chatham", "2027-04-03"),
    ("Pacific/Chatham", "2027-09-25"),
    ("Europe/Paris", "2027-03-28"),
    ("Europe/Paris", "2027-10-31"),
    ("America/Santiago", "2027-09-05"),
]
SCHEDULES = {
    "0 */2 * * *": lambda at: at.minute == 0 and at.hour % 2 == 0,
    "45 * * * *": lambda at: at.minute == 45,
    "*/15 2,3 * * *": lambda at: at.hour in (2, 3),
}


@pytest.mark.parametrize(("zone", "day"), CHANGES)
@pytest.mark.parametrize("schedule", SCHEDULES)
def test_through_a_change_of_the_clocks(schedule, zone, day):
    midnight = int(datetime.fromisoformat(day).replace(tzinfo=UTC).timestamp())
    quarters = range(midnight - 86_400, midnight + 2 * 86_400, 900)
    slots = [time for time in quarters if SCHEDULES[schedule](datetime.fromtimestamp(time, ZoneInfo(zone)))]
    assert cron.slots_to_submit(schedule, zone, "all", slots[0], slots[-1]) == slots[1:]
    for earlier, later in pairwise(slots):
        assert (cron.previous_slot(schedule, zone, later), cron.next_slot(schedule, zone, earlier)) == (earlier, later)
