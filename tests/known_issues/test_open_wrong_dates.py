"""Open bugs in which wrong dates are believed."""

import asyncio
from unittest import mock

from jobs.job_world import Starts, start_runner, until
from maintenance.expiry_helpers import set_keeps
from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST

from bucketlog.bucket.timekeeping import PROOF_S
from bucketlog.local.state import CopyState
from bucketlog_lab.simulation import virtual


async def with_a_record(world, keep):
    world.tuning = ON_REQUEST
    await set_keeps(first := await world.start("first", follow=False), {"t/": keep})
    await first.db.put("t/a", 1)


async def expired_with_both_dates_ahead(world, ahead_s):
    world.bucket.clock_error_s = world.machine("a").clock.wall_error_s = ahead_s
    async with (await world.start("a", follow=False)).db as db:
        return (await db.gc()).expired


@open_bug("loss-58")
@virtual
async def test_two_dates_that_stay_ahead_for_an_hour_expire_nothing(world):
    await with_a_record(world, "14d")
    assert not await expired_with_both_dates_ahead(world, 30 * 86_400)
    await asyncio.sleep(PROOF_S + 60)
    expect(not await expired_with_both_dates_ahead(world, 30 * 86_400), "a record went after an hour of its 14 days")


@open_bug("loss-72")
@virtual
async def test_two_dates_that_leap_by_under_two_hours_expire_nothing(world):
    await with_a_record(world, "1h")
    expect(not await expired_with_both_dates_ahead(world, 90 * 60), "a new record went")


@open_bug("loss-72")
@virtual
async def test_an_older_release_makes_no_checkout_forget_that_both_dates_leapt(world):
    await with_a_record(world, "1h")
    assert not await expired_with_both_dates_ahead(world, 0)
    assert not await expired_with_both_dates_ahead(world, 90 * 60)
    with mock.patch.object(CopyState, "_leaps_until", return_value=()):  # 0.3.0 drops the field
        async with (await world.start("a", follow=False)).db as db:
            await db.put("k", 1)
    expect(not await expired_with_both_dates_ahead(world, 90 * 60), "a new record went")


@open_bug("sound-01")
@virtual
async def test_a_slot_starts_on_time_though_the_date_of_the_only_runner_is_behind(world):
    db, starts = (await world.start("first", follow=False)).db, Starts()
    await asyncio.sleep(100)
    await db.schedules.apply(definition := starts.definition(schedule="*/5 * * * *"))
    world.machine("slow").clock.wall_error_s = -60
    await start_runner(world, "slow", definition)
    await until(lambda: starts, 300)
    expect(starts[0][2] < 305, f"it started {starts[0][2] - 300:.0f} s late")
