"""Living runners do not keep putting one another out of the line. Times are virtual."""

import asyncio

from support.job_world import start_runner, until
from support.lease_stage import checkout_of

from bucketlog.leases.grants import recovery_writes
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import virtual


async def evictions(db):
    return sum([commit.message == "runner is silent" async for commit in db.log(system=True)])


@virtual
async def test_none_is_evicted_while_no_lease_can_be_granted(world, starts):
    checkout = checkout_of(director := await world.start("director", max_staleness=0))
    await checkout.commit(Request(await checkout.read(recovery_writes, 0)))
    for name in "abc":
        await start_runner(world, name, starts.definition())
        await director.db.jobs.submit("job", name, {"seconds": 0})
    await asyncio.sleep(60)
    assert await evictions(director.db) == 0


@virtual
async def test_a_far_runner_is_evicted_once_at_most(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "long", {"seconds": 1000})
    await start_runner(world, "near", starts.definition())
    await until(lambda: starts)
    await start_runner(world, "far", starts.definition())
    world.bucket.distances_s["far"] = 1
    await db.commit(submit=[{"name": "job", "args": {"seconds": 0}}] * 5)
    await until(lambda: len(starts) == 6, 300)
    assert await evictions(db) <= 1
