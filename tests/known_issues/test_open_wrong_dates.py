"""Open bugs in which wrong dates are believed."""

import asyncio
from unittest import mock

from jobs.job_world import Starts, start_runner, until
from maintenance.expiry_helpers import set_keeps
from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST

from bucketlog.bucket.timekeeping import PROOF_S, Timekeeper
from bucketlog.local.state import CopyState
from bucketlog_lab.simulation import true_time, virtual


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


@open_bug("dates-03")
@virtual
async def test_a_delay_that_is_submitted_to_a_silent_log_under_a_date_that_is_behind_is_kept(world):
    await (await world.start("user", follow=False)).db.close()
    await asyncio.sleep(700)
    user, began_at, starts = world.machine("user").new_node(), true_time(), Starts()
    world.bucket.inject("wrong_date", client=user.name, seconds=-600)
    await (await user.open(follow=False)).jobs.submit("job", delay=540)
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 700)
    expect(starts[0][2] - began_at >= 540, f"it started after {starts[0][2] - began_at:.0f} s")


@open_bug("sound-01")
@virtual
async def test_a_job_starts_on_time_though_the_date_of_the_only_writing_machine_is_behind(world):
    await (await world.start("first", follow=False)).db.put("k", 0)
    await asyncio.sleep(10)
    world.machine("slow").clock.wall_error_s = -60
    db, starts = (await world.start("slow", follow=False)).db, Starts()
    for number in range(15):
        await db.put("k", number)
        await asyncio.sleep(5)
    await db.jobs.submit("job", delay=60)
    began_at = true_time()
    await start_runner(world, "slow", starts.definition())
    await until(lambda: starts, 300)
    expect(starts[0][2] - began_at < 65, f"it started after {starts[0][2] - began_at:.0f} s")


@open_bug("cove-08")
@virtual
async def test_a_date_that_is_ahead_shortens_no_delay_though_an_older_release_writes(world):
    db, began_at, starts = (await world.start("me", follow=False)).db, true_time(), Starts()
    await db.jobs.submit("job", delay=200)
    await asyncio.sleep(10)
    world.bucket.clock_error_s = 60
    await (await world.start("writer", follow=False)).db.put("k", 1)
    await asyncio.sleep(35)
    with mock.patch.object(Timekeeper, "ahead_since", return_value=0):  # 0.3.0 drops the field
        await db.put("k", 2)
    await start_runner(world, "runner", starts.definition())
    await until(lambda: starts, 300)
    expect(starts[0][2] - began_at >= 199, f"it started after {starts[0][2] - began_at:.0f} s")
