"""Open bugs in when jobs start, and in what order."""

import asyncio

import pytest
from jobs.job_world import Starts, apply_and_start, start_runner, until
from lease_stage import TTL, heartbeats, take
from open_bugs import expect, expect_no, open_bug, within

from bucketlog import JobDefinition, LeaseHeld, Unavailable
from bucketlog_lab.simulation import true_time, virtual

HOUR_S, DAY_S = 3600, 86_400


@pytest.fixture
def starts():
    return Starts()


def failing_once(after_s=0):
    async def test(job):
        if job.attempt == 1:
            await asyncio.sleep(after_s)
            return {"fail": "not yet mended"}

    return {"test": JobDefinition(function=test)}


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


@open_bug("job-13")
@virtual
async def test_a_deleted_heartbeat_gives_no_second_holder(world):
    a, b = await world.start("a"), await world.start("b")
    lease = await take(a)
    with pytest.raises(LeaseHeld):
        await take(b)
    await asyncio.sleep(TTL + 5)
    world.bucket.inject("outage", client="a")
    [key] = heartbeats(world)
    world.bucket.delete(key)
    try:
        await take(b)
    except (LeaseHeld, Unavailable):
        return
    expect(lease.is_lost, "the lease has two holders")


@open_bug("job-21")
@virtual
async def test_retry_since_takes_a_job_that_a_long_dependency_has_just_cancelled(world, starts):
    me = await world.start("me")
    await me.db.jobs.submit("test", id="test")
    await me.db.jobs.submit("job", id="deploy", after=["test"])
    await start_runner(world, "runner", failing_once(after_s=120) | starts.definition())
    assert (await me.db.jobs.wait("deploy")).state == "cancelled"
    retried = [job.id for job in await me.db.jobs.retry_many(since=world.bucket.time() - 60)]
    assert "test" in retried
    expect(await within(60, lambda: starts), f"only {retried} was retried")


@open_bug("job-23")
@virtual
async def test_turns_under_a_limit_follow_the_order_of_submission(world, starts):
    await apply_and_start(world, "runner", starts.definition(limit=1))
    b, c = await world.start("b"), await world.start("c", follow=False)
    await b.db.jobs.submit("job", id="v1", args={"seconds": 30})
    await until(lambda: starts)
    await c.db.sync()
    await c.db.close()
    await b.db.put("release", "v2")
    await b.db.jobs.submit("job", id="v2")
    await asyncio.sleep(5)
    c = await world.start("c", follow=False)
    await c.db.commit(put={"release": "v3"}, submit=[{"name": "job", "id": "v3"}])
    await until(lambda: len(starts) == 3)
    expect(starts.ids == ["v1", "v2", "v3"], f"they ran as {starts.ids}")


@open_bug("job-28")
@virtual
async def test_a_bucket_whose_date_is_ahead_starts_no_job_early(world, starts):
    me = await world.start("me")
    await me.db.jobs.submit("job", delay=12 * HOUR_S)
    world.bucket.clock_error_s = DAY_S
    await start_runner(world, "runner", starts.definition())
    expect(not await within(60, lambda: starts), "the job ran 12 hours early")


@open_bug("hang-27")
@virtual
async def test_until_idle_does_not_wait_for_a_job_that_a_rewind_cancelled(world, starts):
    me = await world.start("me")
    await me.db.apply(starts.definition(limit=1))
    good = (await me.db.sync()).commit
    await me.db.commit(put={"order": 1}, submit=[{"name": "job", "id": "later", "delay": DAY_S}])
    await me.db.rewind(good)
    assert (await me.db.jobs.show("later")).state == "cancelled"
    runner = await start_runner(world, "runner", starts.definition(limit=1), until_idle=True)
    expect(await within(120, runner.working.done), "no job is pending, and the runner waits")


@open_bug("other-04")
@virtual
async def test_a_job_can_be_submitted_after_shards_that_are_running(world, starts):
    world.bucket.profile = "s3"
    me, shards = await world.start("me", timeout=10), [f"shard-{n}" for n in range(800)]
    await me.db.commit(
        submit=[{"name": "job", "id": id, "args": {"seconds": 0.5 + n % 7 / 14}} for n, id in enumerate(shards)]
    )
    for name in "ab":
        await start_runner(world, name, starts.definition(), concurrency=16)
    await until(lambda: len(starts) > 50)
    with expect_no(Unavailable):
        await me.run(me.db.jobs.submit("report", after=shards))


@open_bug("other-06")
@virtual
async def test_the_last_runner_notices_in_time_that_a_host_of_runners_is_dead(world, starts):
    host = await world.start("host")
    await host.db.jobs.submit("job", args={"seconds": 600})
    for _ in range(60):
        host.spawn(host.db.work(starts.definition(), ttl=5))
    await asyncio.sleep(10)
    await start_runner(world, "last", starts.definition(), ttl=5)
    await asyncio.sleep(16)
    assert len(starts) == 1
    host.crash()
    crashed_at = true_time()
    await until(lambda: len(starts) == 2, 600)
    expect(true_time() - crashed_at < 5 + 5 + 2, f"at a TTL of 5 s the takeover took {true_time() - crashed_at:.0f} s")
