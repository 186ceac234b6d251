"""Machines whose zone data disagree run each local slot once."""

import random
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from msgspec import Raw

from bucketlog.jobs import cron
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import ledger
from bucketlog.jobs.schedules import marks
from bucketlog.jobs.schedules.schedules import ScheduleProgress, ScheduleRecord, ScheduleTerms

# Each pair stands for one zone in two releases. Vancouver's clocks changed like Los Angeles's, and then stopped at -7.
RELEASES = [
    ("America/Los_Angeles", "Etc/GMT+7"),
    ("America/Los_Angeles", "Etc/GMT+8"),
    ("Asia/Kolkata", "Etc/GMT-5"),
]


@pytest.mark.parametrize("start", ["2027-01-14T20:10Z", "2027-03-11T20:10Z", "2027-11-04T20:10Z"])
@pytest.mark.parametrize("zones", RELEASES, ids="-".join)
@pytest.mark.parametrize("schedule", ["0 2 * * *", "30 1 * * *", "15 30 2 * * *", "0,20 4 * * *", "0 0,6,12 * * *"])
def test_whoever_submits_each_local_slot_comes_once(schedule, zones, start):
    begins, choose = datetime.fromisoformat(start), random.Random(schedule).choice
    expected = local_slots(schedule, begins.astimezone(ZoneInfo(zones[0])).replace(tzinfo=None), 12)
    for _ in range(20):
        mark, submitted = cron.first_after(schedule, zones[0], begins.timestamp(), None), []
        for local in expected:
            # A skipped time runs as its hour ends.
            assert timedelta(0) <= local_time(mark) - local <= timedelta(hours=1) * (local.day == 14)
            slots, mark = cron.advance(schedule, choose(zones), "all", marks.decode(ledger.encode(mark)), mark.slot)
            submitted += slots
        assert len(submitted) == len(expected) and submitted == sorted(set(submitted))


def local_time(mark):
    return datetime(1970, 1, 1) + timedelta(seconds=mark.slot + mark.utc_offset_s)


def local_slots(schedule, after, count):
    slots = [(after - datetime(1970, 1, 1)).total_seconds()]
    for _ in range(count):
        slots.append(cron.next_slot(schedule, "UTC", slots[-1]))
    return [local_time(cron.Mark(slot, 0)) for slot in slots[1:]]


def test_other_zone_data_neither_repeats_a_slot_on_resuming_nor_takes_it_for_a_wrong_clock():
    nine = int(datetime.fromisoformat("2027-01-15T09:00Z").timestamp())
    _, mark = cron.advance("0 2 * * *", "Etc/GMT+7", "latest", cron.mark_at("Etc/GMT+7", nine), nine)
    last = cron.before("0 2 * * *", "America/Los_Angeles", mark)
    assert cron.first_after("0 2 * * *", "America/Los_Angeles", nine + 600, last).slot == nine + 25 * 3600
    terms = ScheduleTerms("0 2 * * *", "America/Los_Angeles", "latest", Raw(b"null"))
    assert ScheduleProgress(ScheduleRecord(terms), mark).moved_after() <= nine


@pytest.mark.parametrize(("given", "name"), [("utc", "UTC"), ("europe/PARIS", "Europe/Paris")])
def test_a_zone_in_the_wrong_case_is_stored_as_every_machine_knows_it(given, name):
    assert ScheduleTerms.of(JobDefinition(command=["x"], schedule="@daily", timezone=given)).timezone == name
    assert cron.next_slot("@daily", given, 0) == cron.next_slot("@daily", name, 0)  # as an older release stored it


@pytest.mark.parametrize("start", ["2027-03-11T20:10Z", "2027-11-04T20:10Z"])
@pytest.mark.parametrize("schedule", ["30 1 * * *", "30 2 * * *", "15 30 1 * * *", "15,45 30 2 * * *", "0 0 1-3 * * *"])
def test_the_slot_before_each_is_the_one_that_ran_through_a_change_of_clocks(schedule, start):
    zone = "America/Los_Angeles"
    slot = cron.next_slot(schedule, zone, datetime.fromisoformat(start).timestamp())
    for _ in range(20):
        following = cron.next_slot(schedule, zone, slot)
        assert cron.previous_slot(schedule, zone, following) == slot
        slot = following
