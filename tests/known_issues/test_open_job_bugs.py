"""Open bugs in when jobs start, and in what order."""

import asyncio

import pytest
from jobs.job_world import Starts, start_runner
from lease_stage import TTL, heartbeats, take
from open_bugs import expect, open_bug, within

from bucketlog import JobDefinition
from bucketlog_lab.simulation import true_time, virtual

HOUR_S, DAY_S = 3600, 86_400


@pytest.fixture
def starts():
    return Starts()


@open_bug("job-12")
@virtual
async def test_a_bucket_whose_date_is_behind_for_a_while_prunes_no_job(world, starts):
    me = await world.start("me")
    world.bucket.clock_error_s = -30 * DAY_S
    await start_runner(world, "runner", starts.definition())
    await asyncio.sleep(36)
    await me.db.jobs.submit("job", id="payroll")
    await asyncio.sleep(4)
    world.bucket.clock_error_s = 0
    await asyncio.sleep(60)
    await me.db.jobs.submit("job", id="payroll")
    await asyncio.sleep(10)
    assert starts
    expect(len(starts) == 1, "one id ran twice")


@open_bug("job-13", always_shows=False)
@virtual
async def test_a_first_heartbeat_that_is_deleted_at_once_gives_no_second_holder(world):
    a, b = await world.start("a"), await world.start("b")
    lease = await take(a)
    await asyncio.sleep(0.5)
    taking = asyncio.ensure_future(take(b, wait=3 * TTL))
    while not heartbeats(world):
        await asyncio.sleep(0.001)
    world.bucket.delete(*heartbeats(world))
    await taking
    expect(lease.is_lost, "the lease has two holders")


@open_bug("job-28")
@virtual
async def test_a_bucket_whose_date_is_ahead_starts_no_job_early(world, starts):
    me = await world.start("me")
    await me.db.jobs.submit("job", delay=12 * HOUR_S)
    world.bucket.clock_error_s = DAY_S
    await start_runner(world, "runner", starts.definition())
    expect(not await within(60, lambda: starts), "the job ran 12 hours early")


@open_bug("job-36")
@virtual
async def test_a_backoff_is_not_cut_short_by_the_rounding_of_dates(world, monkeypatch):
    times = []

    async def failing(_):
        times.append(true_time())
        return {"fail": "on purpose"}

    me, job = await world.start("me"), {"job": JobDefinition(function=failing, retries=1, backoff=10)}
    await me.db.jobs.submit("job")
    for name, rounding_s in ("down", -0.9), ("up", 0.9):
        runner = await world.start(name)
        monkeypatch.setattr(
            runner.bucket, "time", lambda exact=runner.bucket.time, by=rounding_s: exact() and exact() + by
        )
        await runner.run(runner.db.work(job, max_jobs=1))
    expect(times[1] - times[0] >= 10, f"a backoff of 10 s ended after {times[1] - times[0]:.1f} s")
