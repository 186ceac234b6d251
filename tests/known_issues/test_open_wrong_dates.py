"""Open bugs in which a wrong date or clock makes work late, or hides a loss."""

import asyncio
from contextlib import suppress

from jobs.job_world import Starts, start_runner, until
from open_bugs import expect, open_bug

from bucketlog import LeaseLost
from bucketlog_lab.simulation import true_time, virtual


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


@open_bug("fir-05")
@virtual
async def test_a_takeover_under_a_standing_clock_is_a_loss_though_that_clock_then_runs_fast(world):
    world.machine("a", clock_rate=1.02)
    a, b = await world.start("a", timeout=2), (await world.start("b")).db
    is_in, may_leave = asyncio.Event(), asyncio.Event()

    async def hold():
        with suppress(LeaseLost):
            async with a.db.lease("x"):
                is_in.set()
                await may_leave.wait()

    holding = a.spawn(hold())
    await is_in.wait()
    a.machine.freeze()
    frozen_at = true_time()
    async with b.lease("x", wait=None):
        await b.put("site", "new")
    world.bucket.inject("outage", client="a")
    may_leave.set()
    a.machine.clock.wall_error_s = frozen_at - true_time()
    a.machine.thaw()
    await holding
    await asyncio.sleep(400)
    world.bucket.heal()
    with suppress(LeaseLost):
        expect(not await a.run(a.db.put("site", "old")), "the old holder's write was saved")
