"""Following a job's output is as patient as the job is long."""

import asyncio

import pytest
from support.job_world import start_runner

from bucketlog import JobDefinition, Unavailable
from bucketlog_lab.simulation import virtual


async def followed_job(world):
    async def fails(job):
        await asyncio.sleep(200)
        raise ValueError("the last words")

    async def follow():
        return "".join([part.text async for part in reader.db.jobs.logs("one", follow=True)])

    reader = await world.start("reader")
    await reader.db.jobs.submit("job", "one")
    await start_runner(world, "runner", {"job": JobDefinition(function=fails, share_output=True)})
    following = reader.spawn(follow())
    await asyncio.sleep(10)
    return following


@pytest.mark.parametrize("seconds", [120, 400])
@virtual
async def test_it_outlasts_an_outage(world, seconds):
    following = await followed_job(world)
    outage = world.bucket.inject("outage", client="reader")
    await asyncio.sleep(seconds)
    world.bucket.heal(outage)
    assert (await following).count("ValueError: the last words") == 1


@virtual
async def test_it_does_not_wait_for_ever_for_the_lost_output_of_a_job_that_has_ended(world):
    following = await followed_job(world)
    world.bucket.inject("missing", "GET", "output/", client="reader")
    with pytest.raises(Unavailable):
        await asyncio.wait_for(following, 1000)
