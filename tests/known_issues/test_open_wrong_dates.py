"""Open bugs in which a wrong date or clock makes work late."""

import asyncio

from open_bugs import expect, open_bug
from support.job_world import Starts, start_runner, until

from bucketlog_lab.simulation import virtual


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
