"""A runner that renews again after an outage keeps its jobs, for as long as it needs to regain them."""

import asyncio

import pytest
from jobs.running_job import TTL, Steps, fail_for, one_running_job
from support.job_world import outcomes, start_runner

from bucketlog_lab.simulation import virtual


@pytest.mark.parametrize("seconds", [3, 40], ids=["it ends in the outage", "it is suspended"])
@virtual
async def test_a_runner_keeps_its_job_however_slow_its_first_commit_after_an_outage(world, seconds):
    db, _ = await one_running_job(world, Steps(), seconds, attempts=1)
    await start_runner(world, "watcher", {"other": Steps().run})
    for prefix in "head", "inbox/":
        world.bucket.inject("slow_down", "PUT", prefix, client="holder")
    await fail_for(world, 2 * TTL, "slow_down", "PUT")
    await asyncio.sleep(3 * TTL)
    assert (await db.jobs.show("one")).state == "running"
    world.bucket.heal()
    assert outcomes(await db.jobs.wait("one", timeout=120)) == ["done"]
