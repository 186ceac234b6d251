"""A claim whose lease lapses before it is heard of costs no attempt, since nothing was started. Times are virtual."""

import asyncio

import pytest
from support.job_world import outcomes, start_runner

from bucketlog_lab.simulation import virtual

TTL = 3


def slow_head(world, seconds, client=None):
    return world.bucket.inject("latency", "GET,PUT", "head", client=client, seconds=seconds)


async def claim_slowly(world, db):
    """A runner that is slow from the start seldom gets as far as sending a claim."""
    await db.jobs.submit("job", "one", {"seconds": 0}, delay=20)
    await asyncio.sleep(19)
    await (claim := world.bucket.inject("latency", "PUT", "head", client="slow", seconds=4)).reached()
    world.bucket.heal(claim)
    fault = slow_head(world, 4, "slow")
    while (await db.jobs.show("one")).state != "running":
        await asyncio.sleep(0.1)
    return fault


@pytest.mark.parametrize("seconds", [1.8, 2, 2.5, 3, 4])
@virtual
async def test_a_job_whose_claims_all_come_late_waits_for_one_that_does_not(world, starts, seconds):
    db = (await world.start("director", max_staleness=0)).db
    for name in "ab":
        await start_runner(world, name, starts.definition(attempts=1), ttl=TTL)
    await db.jobs.submit("job", "first", {"seconds": 0}, delay=30)
    await db.jobs.submit("job", "next", {"seconds": 0}, after=["first"], when="ended")
    await asyncio.sleep(25)
    fault = slow_head(world, seconds)
    await asyncio.sleep(300)
    world.bucket.heal(fault)
    assert [outcomes(await db.jobs.wait(id, timeout=120)) for id in ("first", "next")] == [["done"]] * 2
    assert len(starts) == 2


@virtual
async def test_a_runner_whose_claims_come_late_leaves_the_job_to_another(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await start_runner(world, "slow", starts.definition(attempts=1), ttl=TTL)
    await claim_slowly(world, db)
    await start_runner(world, "quick", starts.definition(attempts=1), ttl=TTL)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
    assert len(starts) == 1


@virtual
async def test_a_late_claim_is_not_kept_for_ever_by_a_runner_that_cannot_commit(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await start_runner(world, "slow", starts.definition(), ttl=TTL)
    fault = await claim_slowly(world, db)
    world.bucket.heal(fault)  # or it would strike in place of the next
    for prefix in "head", "inbox/":
        world.bucket.inject("outage", "PUT", prefix, client="slow")
    await start_runner(world, "quick", starts.definition(), ttl=TTL)
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]


@virtual
async def test_a_claim_that_never_started_spends_no_attempt_though_its_runner_cannot_commit(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    await start_runner(world, "slow", starts.definition(attempts=1), ttl=3)
    world.bucket.heal(await claim_slowly(world, db))
    for prefix in "head", "inbox/":
        world.bucket.inject("outage", "PUT", prefix, client="slow")
    await start_runner(world, "quick", starts.definition(attempts=1), ttl=3)
    await asyncio.sleep(200)
    assert (outcomes(await db.jobs.show("one")), starts.ids) == (["done"], ["one"])
