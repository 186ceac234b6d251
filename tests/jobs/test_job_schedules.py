"""Each slot is submitted once, by the bucket's clock."""

import asyncio
from datetime import datetime

import pytest
from support.job_world import apply_and_start, start_runner

from bucketlog.jobs import cron
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

# Virtual time begins at 2027-01-15T08:00:00Z.


def minutes(starts):
    return [int(id[-6:-4]) for id in starts.ids]


@virtual
async def test_a_fleet_with_wrong_clocks_submits_each_slot_once(world, starts):
    for n in range(6):
        world.machine(f"r{n}").clock.wall_error_s = 4000 * (n - 3)
    runners = [await apply_and_start(world, f"r{n}", starts.definition(schedule="* * * * *")) for n in range(6)]
    await asyncio.sleep(100)
    swaps = world.bucket.count("PUT", "head")
    await asyncio.sleep(60)
    assert world.bucket.count("PUT", "head") - swaps == 3  # submit, claim, finish
    for runner in runners[:5]:
        runner.crash()
    await asyncio.sleep(40)
    assert starts.ids == [f"job@2027-01-15T08:0{n}:00Z" for n in (1, 2, 3)]
    assert all(0 <= at % 60 < 8 for _, _, at in starts)


@virtual
async def test_slots_are_submitted_while_every_runner_is_busy(world, starts):
    runner = await apply_and_start(world, "a", starts.definition(schedule="* * * * *", args={"seconds": 500}))
    await asyncio.sleep(190)
    assert [job.state for job in await runner.db.jobs.list()] == ["running", "pending", "pending"]


@pytest.mark.parametrize(("missed", "run"), [("latest", [30, 40]), ("all", [10, 20, 30, 40]), ("skip", [40])])
@virtual
async def test_slots_missed_in_an_outage(world, starts, missed, run):
    await apply_and_start(world, "a", starts.definition(schedule="*/10 * * * *", missed=missed))
    await asyncio.sleep(10)
    world.bucket.inject("outage")
    await asyncio.sleep(38 * 60)
    world.bucket.heal()
    await asyncio.sleep(3 * 60)
    assert minutes(starts) == run


@virtual
async def test_a_paused_runner_does_not_resubmit_a_pruned_slot(starts):
    with World(tuning=Tuning(job_prune_interval_s=5)) as world:
        definition = starts.definition(schedule="1 * * * *", keep_days=0)
        sleeper = await apply_and_start(world, "sleeper", definition)
        awake = await start_runner(world, "awake", definition)
        await asyncio.sleep(50)
        sleeper.pause()
        await asyncio.sleep(50)
        assert (minutes(starts), await awake.db.jobs.list()) == ([1], [])
        awake.crash()
        sleeper.resume()
        await asyncio.sleep(50)
        assert minutes(starts) == [1]


def slots(schedule, after, through, missed="all"):
    start, end = (int(datetime.fromisoformat(text).timestamp()) for text in (after, through))
    found = cron.slots_to_submit(schedule, "America/New_York", missed, start, end)
    return [cron.slot_id("", slot)[6:17] for slot in found]


def test_an_hour_that_is_skipped_runs_when_the_clocks_have_changed():
    assert slots("30 2 * * *", "2027-03-13T00:00Z", "2027-03-16T00:00Z") == [
        "03-13T07:30",
        "03-14T07:00",
        "03-15T06:30",
    ]


def test_an_hour_that_is_repeated_runs_once_unless_the_schedule_is_hourly():
    assert slots("30 1 * * *", "2027-11-07T00:00Z", "2027-11-08T00:00Z") == ["11-07T05:30"]
    assert slots("30 1 * * *", "2027-11-07T06:10Z", "2027-11-08T00:00Z") == []
    assert slots("@hourly", "2027-11-07T04:30Z", "2027-11-07T07:30Z") == ["11-07T05:00", "11-07T06:00", "11-07T07:00"]


def test_a_fixed_time_with_seconds_runs_once_through_a_change_of_the_clocks():
    assert slots("15 30 1 * * *", "2027-11-07T00:00Z", "2027-11-08T00:00Z") == ["11-07T05:30"]
    assert slots("15 30 2 * * *", "2027-03-14T00:00Z", "2027-03-15T00:00Z") == ["03-14T07:00"]


def test_a_long_gap_is_bounded():
    assert slots("* * * * *", "2000-01-01T00:00Z", "2027-01-01T00:00Z", "latest") == ["01-01T00:00"]
    assert len(slots("* * * * *", "2000-01-01T00:00Z", "2027-01-01T00:00Z")) == cron.MAX_MISSED_SLOTS
