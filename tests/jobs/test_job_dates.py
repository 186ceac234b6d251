"""Which way the bucket rounds its dates does not move a job's times."""

import asyncio

import pytest
from support.job_world import apply_and_start, start_runner

from bucketlog_lab.simulation import virtual

pytestmark = pytest.mark.parametrize("rounded_by_s", [-0.9, 0, 0.9])


async def moment(node):
    await asyncio.sleep(0.05)
    time = node.env.wall_time()
    await asyncio.sleep(0.05)
    return time


def ids(jobs):
    return [job.id for job in jobs]


@pytest.mark.parametrize("delay", [0, 60])
@virtual
async def test_since_parts_the_jobs_just_before_it_from_those_just_after(world, rounded_by_s, delay):
    world.bucket.clock_error_s = rounded_by_s
    a = await world.start("a")
    await a.db.jobs.submit("job", "older", delay=delay)
    since = await moment(a)
    await a.db.jobs.submit("job", "newer", delay=delay)
    assert ids(await a.db.jobs.list(limit=1)) == ids(await a.db.jobs.list(since=since)) == ["newer"]
    assert ids(await a.db.jobs.cancel_many(since=since)) == ["newer"]
    since = await moment(a)
    await a.db.jobs.cancel("older")
    assert ids(await a.db.jobs.retry_many(state="cancelled", since=since)) == ["older"]


@virtual
async def test_an_attempt_is_dated_between_its_submission_and_the_news_of_its_end(world, starts, rounded_by_s):
    world.bucket.clock_error_s = rounded_by_s
    a = await start_runner(world, "a", starts.definition())
    await asyncio.sleep(5)
    before = await moment(a)
    await a.db.jobs.submit("job", "one")
    job = await a.db.jobs.wait("one")
    assert before < job.submitted_at < job.attempts[0].started_at < job.attempts[0].ended_at < await moment(a)


@virtual
async def test_a_resumed_schedule_leaves_out_the_slot_just_before(world, starts, rounded_by_s):
    world.bucket.clock_error_s = rounded_by_s
    a = await apply_and_start(world, "a", starts.definition(schedule="* * * * *"))
    await a.db.schedules.pause("job")
    await asyncio.sleep(60.05 - a.env.wall_time() % 60)
    await a.db.schedules.resume("job")
    await asyncio.sleep(70)
    [job] = await a.db.jobs.list()
    assert job.id[-9:-4] == "08:02" and job.submitted_at % 60 < 3
