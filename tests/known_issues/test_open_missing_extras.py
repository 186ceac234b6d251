"""Open bugs about objects that hold no record: the trail, and jobs' output."""

import asyncio

from open_bugs import expect, expect_no, open_bug
from support.job_world import start_runner, until
from support.lost_heads import idle
from support.upkeep import fill

from bucketlog import JobDefinition, Unavailable
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual


@open_bug("salvage-07")
@virtual
async def test_a_rotted_trail_does_not_stop_a_collection(world):
    async def collect():
        await fill(a.db, 3)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)

    [a] = await idle(world, "a")
    await collect()
    world.bucket.inject("slow_down", "GET", names.TRAIL)
    with expect_no(Unavailable, names.TRAIL):
        await collect()


@open_bug("runners-03")
@virtual
async def test_output_is_shared_though_its_runner_must_end_and_never_comes_back(world):
    async def fails(job):
        starts.append(job)
        raise ValueError("the last words")

    db, starts = (await world.start("director", max_staleness=0)).db, []
    world.bucket.inject("slow_down", "PUT", "output/")
    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": JobDefinition(function=fails, share_output=True)})
    await until(lambda: starts)
    await asyncio.sleep(2)
    holder.control.stop()
    await holder.working
    world.bucket.heal()
    await asyncio.sleep(120)
    assert (await db.jobs.show("one")).state == "failed"
    expect("the last words" in "".join([part.text async for part in db.jobs.logs("one")]), "its output is lost")
