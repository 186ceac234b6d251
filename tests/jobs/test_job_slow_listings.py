"""A dead runner is replaced however slowly `leases/` is listed, and a sweeper that cannot list it says so."""

import asyncio

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog_lab.simulation import virtual


async def a_dead_runners_job(world, starts, listing_s):
    db = (await world.start("director")).db
    world.bucket.inject("slow_reply", "LIST", "leases/", seconds=listing_s)
    await db.jobs.submit("job", "one", {"seconds": 20})
    holder = await start_runner(world, "holder", starts.definition())
    await until(lambda: starts)
    holder.crash()
    await start_runner(world, "heir", starts.definition())
    return db


@pytest.mark.parametrize("seconds", [6, 20])
@virtual
async def test_a_slow_listing_only_delays_a_takeover(world, starts, seconds):
    db = await a_dead_runners_job(world, starts, seconds)
    await until(lambda: len(starts) == 2, 30 + 6 * seconds)
    assert outcomes(await db.jobs.wait("one")) == ["lost", "done"]


@virtual
async def test_a_sweeper_that_cannot_list_warns_once(world, starts, caplog):
    await a_dead_runners_job(world, starts, 1000)
    await asyncio.sleep(200)
    assert len(starts) == 1
    assert len([message for message in caplog.messages if "cannot watch" in message]) == 1
