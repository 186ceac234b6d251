"""Open bugs in which wrong dates are believed."""

import asyncio

from jobs.job_world import Starts, start_runner, until
from maintenance.expiry_helpers import set_keeps
from open_bugs import expect, open_bug
from upkeep_helpers import ON_REQUEST

from bucketlog.bucket.timekeeping import PROOF_S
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
