"""No job starts before its delay, its queue and its priority allow. Times here are virtual."""

import asyncio

import pytest
from support.job_world import apply_and_start, outcomes, start_runner, until

from bucketlog import JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import true_time, virtual


@pytest.mark.parametrize("is_cancelled", [False, True])
@virtual
async def test_a_job_that_is_brought_back_waits_out_its_delay(world, starts, is_cancelled):
    async def test(job):
        return {"fail": "flaky"} if job.attempt == 1 else None

    db, began_at = (await world.start("director", max_staleness=0)).db, true_time()
    await db.commit(
        submit=[{"name": "test", "id": "test"}, {"name": "job", "id": "a", "after": ["test"], "delay": 300}]
    )
    if is_cancelled:
        await db.jobs.cancel("a")
    await start_runner(world, "runner", {"test": test} | starts.definition())
    await db.jobs.wait("test")
    assert (await db.jobs.show("a")).due_at is None
    for id in "test", "a":
        await db.jobs.retry(id)
    assert (await db.jobs.wait("a", timeout=600)).state == "done"
    assert 300 <= starts[0][2] - began_at < 310


@virtual
async def test_a_runner_that_was_cut_off_at_its_claim_starts_no_job_of_a_paused_queue(world, starts):
    db = (await world.start("director", max_staleness=0)).db
    holder = await start_runner(world, "holder", starts.definition(attempts=1), ttl=10)
    await start_runner(world, "watcher", {"other": starts.run})
    await asyncio.sleep(30)
    world.bucket.inject("hang_reply", "PUT", "head", client="holder")
    await db.jobs.submit("job", "one")
    while (await db.jobs.show("one")).state == "pending":
        await asyncio.sleep(0.001)
    world.bucket.inject("outage", client="holder")
    await db.queues.pause("default")
    await asyncio.sleep(90)
    assert ((await db.jobs.show("one")).state, starts) == ("lost", [])
    world.bucket.heal()
    await asyncio.sleep(60)
    assert ((await db.jobs.show("one")).state, starts) == ("pending", [])
    await db.queues.resume("default")
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["done"] and not holder.working.done()


@virtual
async def test_jobs_that_are_released_together_start_by_priority(world, starts):
    db = (await world.start("director")).db
    after = {"after": ["build"]}
    jobs = [{"name": "job", "id": "docs", "priority": -1}, {"name": "job", "id": "tests"}, {"name": "fix", "id": "hot"}]
    await db.commit(submit=[{"name": "job", "id": "build"}, *(job | after for job in jobs)])
    await db.work(starts.definition() | {"fix": JobDefinition(function=starts.run, priority=9)}, until_idle=True)
    assert starts.ids == ["build", "hot", "tests", "docs"]


@virtual
async def test_a_delay_counts_from_the_call_although_the_submitters_date_was_rounded_down(world, starts, monkeypatch):
    await start_runner(world, "runner", starts.definition())
    db = (await world.start("script", follow=False)).db
    bucket = checkout_of(db).clock.bucket
    monkeypatch.setattr(bucket, "time", lambda exact=bucket.time: exact() - 0.9)
    await db.put("last", 1)
    called_at = true_time()
    await db.jobs.submit("job", "one", delay=3)
    await db.jobs.wait("one")
    assert 3 <= starts[-1][2] - called_at < 7


@virtual
async def test_turns_under_a_limit_follow_the_order_of_submission(world, starts):
    await apply_and_start(world, "runner", starts.definition(limit=1))
    current, behind = await world.start("current"), await world.start("behind", follow=False)
    await current.db.jobs.submit("job", id="v1", args={"seconds": 30})
    await until(lambda: starts)
    await behind.db.sync()
    await behind.db.close()
    await current.db.put("release", "v2")
    await current.db.jobs.submit("job", id="v2")
    await asyncio.sleep(5)
    behind = await world.start("behind", follow=False)
    await behind.db.commit(put={"release": "v3"}, submit=[{"name": "job", "id": "v3"}])
    await until(lambda: len(starts) == 3)
    assert starts.ids == ["v1", "v2", "v3"]


@virtual
async def test_retry_since_takes_a_job_that_a_long_dependency_has_just_cancelled(world, starts):
    async def test(job):
        await asyncio.sleep(120)
        return {"fail": "not yet mended"} if job.attempt == 1 else None

    db = (await world.start("director")).db
    await db.commit(submit=[{"name": "test", "id": "test"}, {"name": "job", "id": "deploy", "after": ["test"]}])
    await start_runner(world, "runner", {"test": test} | starts.definition())
    assert (await db.jobs.wait("deploy")).state == "cancelled"
    await asyncio.sleep(30)
    assert await db.jobs.retry_many(since=world.bucket.time() - 20) == []
    assert [job.id for job in await db.jobs.retry_many(since=world.bucket.time() - 60)] == ["test", "deploy"]


@pytest.mark.parametrize("is_already_working", [False, True])
@virtual
async def test_until_idle_does_not_wait_for_a_job_that_a_rewind_cancelled(world, starts, is_already_working):
    db = (await world.start("director")).db
    await db.apply(jobs := starts.definition(limit=1))
    good = (await db.sync()).commit
    await db.commit(put={"order": 1}, submit=[{"name": "job", "id": "later", "delay": 86_400}])
    runner = await start_runner(world, "runner", jobs, until_idle=True) if is_already_working else None
    await asyncio.sleep(10)
    await db.rewind(good)
    runner = runner or await start_runner(world, "runner", jobs, until_idle=True)
    await until(runner.working.done)
    assert ((await db.jobs.show("later")).state, starts) == ("cancelled", [])


@virtual
async def test_since_takes_a_job_that_was_just_cancelled_between_its_attempts(world):
    async def fail(job):
        return {"fail": "not yet mended"}

    db = (await world.start("director", max_staleness=0)).db
    await db.jobs.submit("job", "tried")
    await start_runner(world, "runner", {"job": JobDefinition(function=fail, retries=1, backoff=3600)})
    await asyncio.sleep(120)
    assert len((await db.jobs.cancel("tried")).attempts) == 1
    await asyncio.sleep(30)
    assert await db.jobs.list(since=world.bucket.time() - 20) == []
    assert [job.id for job in await db.jobs.list(since=world.bucket.time() - 60)] == ["tried"]
    assert [job.id for job in await db.jobs.retry_many(state="cancelled", since=world.bucket.time() - 60)] == ["tried"]
