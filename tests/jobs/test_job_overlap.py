"""Limits, dependencies and `overlap = "skip"` start nothing beside code that may still be running."""

import asyncio
from contextlib import suppress

import pytest
from support.job_world import apply_and_start, holds_left, start_runner, until

from bucketlog import JobDefinition
from bucketlog.jobs.cron import slot_id, slot_of
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.request_faults import Fault

SKIP = {"schedule": "* * * * *", "overlap": "skip"}


class Stubborn:
    """A job that runs on when it is cancelled, as a thread does."""

    def __init__(self):
        self.ids, self.may_end = [], False

    async def run(self, job):
        self.ids.append(job.id)
        ends_at = true_time() + 1000
        while not self.may_end and true_time() < ends_at:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(1)


@pytest.mark.parametrize("is_submitted_late", [False, True])
@pytest.mark.parametrize("timeout", [None, 5], ids=["cancelled", "timed out"])
@virtual
async def test_a_dependent_waits_for_code_that_runs_on(world, starts, timeout, is_submitted_late):
    db, deploy = (await world.start("user")).db, Stubborn()
    dependents = [{"name": "job", "id": when, "after": ["deploy"], "when": when} for when in ("ended", "done")]
    await db.commit(submit=[{"name": "deploy", "id": "deploy"}, *([] if is_submitted_late else dependents)])
    await start_runner(world, "a", {"deploy": JobDefinition(function=deploy.run, timeout=timeout)})
    await until(lambda: deploy.ids)
    if not timeout:
        await db.jobs.cancel("deploy")
    await asyncio.sleep(30)
    await db.commit(submit=dependents)
    brief = await start_runner(world, "b", starts.definition(), until_idle=True)
    await asyncio.sleep(60)
    assert ((await db.jobs.show("done")).state, starts.ids) == ("cancelled", [])
    deploy.may_end = True
    await brief.working
    assert (starts.ids, holds_left(brief.db)) == (["ended"], [])


@virtual
async def test_a_dependent_starts_once_the_runner_of_code_that_ran_on_has_died(world, starts):
    db, deploy = (await world.start("user")).db, Stubborn()
    await db.commit(submit=[{"name": "deploy", "id": "deploy"}, {"name": "job", "after": ["deploy"], "when": "ended"}])
    runner = await start_runner(world, "a", {"deploy": JobDefinition(function=deploy.run, timeout=5)})
    assert (await db.jobs.wait("deploy")).state == "failed"
    runner.crash()
    await asyncio.wait_for(db.work(starts.definition(), until_idle=True), 60)
    assert len(starts) == 1
    deploy.may_end = True


@virtual
async def test_no_slot_starts_beside_timed_out_code(world):
    job = Stubborn()
    await apply_and_start(world, "a", {"job": JobDefinition(function=job.run, timeout=5, **SKIP)}, concurrency=4)
    await asyncio.sleep(250)
    job.may_end = True
    assert len(job.ids) == 1
    await until(lambda: len(job.ids) == 2)


@pytest.mark.parametrize("limit", [None, 2])
@pytest.mark.parametrize("is_paused", [False, True], ids=["running", "waiting"])
@virtual
async def test_no_slot_is_submitted_beside_an_older_one_that_was_retried(world, is_paused, limit):
    ids = []

    async def job(running):
        ids.append(running.id)
        assert len(ids) > 1
        await asyncio.sleep(1000 * (running.attempt > 1))

    db = (await world.start("user")).db
    await apply_and_start(world, "a", {"job": JobDefinition(function=job, limit=limit, **SKIP)}, concurrency=4)
    await until(lambda: len(ids) == 2, 200)
    if is_paused:
        await db.queues.pause("default")
    await db.jobs.retry(ids[0])
    await asyncio.sleep(200)
    assert len(await db.jobs.list()) == 2


@pytest.mark.parametrize("is_retried", [False, True], ids=["the newest", "an older one"])
@virtual
async def test_a_lost_slot_is_not_woken_beside_the_next(world, is_retried):
    ids, steps = [], []

    async def job(running):
        ids.append(running.id)
        assert not is_retried or len(ids) > 2
        while True:
            steps.append(running.id)
            await asyncio.sleep(1)

    db, jobs = (await world.start("user")).db, {"job": JobDefinition(function=job, attempts=1, **SKIP)}
    first = await apply_and_start(world, "a", jobs)
    if is_retried:
        await until(lambda: len(ids) == 2, 200)
        await db.jobs.retry(ids[0])
    await until(lambda: steps)
    await start_runner(world, "b", jobs)
    world.bucket.faults = [Fault("outage", client=first.name)]
    await until(lambda: len(set(steps)) == 2, 300)
    world.bucket.faults = []
    await asyncio.sleep(60)
    assert len(set(steps[-20:])) == 1


@pytest.mark.parametrize("id", ["job@v1.2", "job@2027-01-09T11:50:38Z"])
@virtual
async def test_a_lost_job_whose_id_only_looks_like_a_slots_is_still_finished(world, id):
    async def job(running):
        await asyncio.sleep(0 if running.id == "first" else 20)

    db, jobs = (await world.start("user", max_staleness=0)).db, {"job": JobDefinition(function=job, attempts=1)}
    await db.commit(submit=[{"name": "job", "id": "first"}, {"name": "job", "id": id, "after": ["first"]}])
    runner = await start_runner(world, "a", jobs)
    while (await db.jobs.show(id)).state != "running":
        await asyncio.sleep(1)
    await start_runner(world, "b", jobs)
    world.bucket.inject("outage", client=runner.name)
    assert (await db.jobs.wait(id, 300)).state == "lost"
    await asyncio.sleep(30)
    world.bucket.heal()
    await asyncio.sleep(120)
    assert (await db.jobs.show(id)).state == "done"


@pytest.mark.parametrize("groups", [(1, 1.0), ({"a": [0, 10**23]}, {"a": [-0.0, 1e23]})])
@virtual
async def test_a_limit_takes_equal_numbers_for_one_group(world, starts, groups):
    db = (await apply_and_start(world, "a", starts.definition(limit=1, limit_by="shard"), concurrency=4)).db
    for id, shard in enumerate([*groups, 1.5, True]):
        await db.jobs.submit("job", str(id), {"shard": shard, "seconds": 100})
    await asyncio.sleep(50)
    assert starts.ids == ["0", "2", "3"]


@virtual
async def test_a_new_limit_counts_code_that_runs_on(world, starts):
    db, stubborn = (await world.start("user", max_staleness=0)).db, Stubborn()
    await db.jobs.submit("job", "first")
    await start_runner(world, "a", {"job": JobDefinition(function=stubborn.run, timeout=5)})
    assert (await db.jobs.wait("first")).state == "failed"
    await apply_and_start(world, "b", starts.definition(limit=1))
    await asyncio.sleep(5)
    await db.jobs.submit("job", "second")
    await asyncio.sleep(60)
    assert not starts
    stubborn.may_end = True
    assert (await db.jobs.wait("second", 30)).state == "done"


@pytest.mark.parametrize("how", ["stopped", "interrupted"])
@pytest.mark.parametrize("is_cancelled", [False, True])
@virtual
async def test_nothing_starts_beside_code_that_outlives_a_runner_which_had_to_end(world, starts, how, is_cancelled):
    db, deploy = (await world.start("user")).db, Stubborn()
    await db.commit(submit=[{"name": "deploy", "id": "deploy"}, {"name": "job", "after": ["deploy"], "when": "ended"}])
    holder = await apply_and_start(world, "a", {"deploy": JobDefinition(function=deploy.run, limit=1)})
    await until(lambda: deploy.ids)
    await start_runner(world, "b", starts.definition() | {"deploy": JobDefinition(function=starts.run, limit=1)})
    if is_cancelled:
        await db.jobs.cancel("deploy")
        await asyncio.sleep(20)
    holder.control.stop() if how == "stopped" else holder.working.cancel()
    assert (await asyncio.wait([holder.working], timeout=20))[0]
    await asyncio.sleep(100)
    assert not starts
    deploy.may_end = True
    await until(lambda: len(starts) == 2 - is_cancelled)


@pytest.mark.parametrize("outage_s", [0, 20, 31, 35])
@virtual
async def test_a_dependent_waits_for_code_that_was_cancelled_while_its_runner_was_cut_off(world, starts, outage_s):
    db, deploy = (await world.start("user")).db, Stubborn()
    await db.commit(submit=[{"name": "deploy", "id": "deploy"}, {"name": "job", "after": ["deploy"], "when": "ended"}])
    await start_runner(world, "holder", starts.definition() | {"deploy": deploy.run}, concurrency=2)
    await until(lambda: deploy.ids)
    outage = world.bucket.inject("outage", client="holder")
    await asyncio.sleep(outage_s)
    await db.jobs.cancel("deploy")
    world.bucket.heal(outage)
    await asyncio.sleep(100)
    assert not starts
    deploy.may_end = True
    await until(lambda: starts)


@virtual
async def test_no_slot_starts_beside_the_code_of_one_that_was_deleted(world):
    stubborn = Stubborn()
    jobs = {"job": JobDefinition(function=stubborn.run, timeout=5, **SKIP)}
    db = (await apply_and_start(world, "a", jobs, concurrency=2)).db
    await until(lambda: stubborn.ids)
    user = (await world.start("user")).db
    await user.jobs.delete((await db.jobs.wait(stubborn.ids[0])).id)
    await asyncio.sleep(200)
    assert len(stubborn.ids) == 1
    stubborn.may_end = True
    await until(lambda: len(stubborn.ids) > 1)


def test_only_an_id_with_its_jobs_name_is_a_slots():
    assert slot_of("a@b", slot_id("a@b", 60)) == 60
    assert slot_of("job", "2027-01-09T11:50:38+00:00") is None


@pytest.mark.parametrize("outcome", ["timeout", "cancelled"])
@virtual
async def test_code_of_a_lost_attempt_does_not_keep_the_next_attempt_from_ending(world, outcome):
    db, stubborn = (await world.start("user", max_staleness=0)).db, Stubborn()
    jobs = {"job": JobDefinition(function=stubborn.run, timeout=150)}
    await db.jobs.submit("job", "one")
    await start_runner(world, "a", jobs)
    await until(lambda: stubborn.ids)
    await start_runner(world, "b", jobs)
    world.bucket.inject("outage", client="a")
    await until(lambda: len(stubborn.ids) == 2)
    world.bucket.heal()
    await asyncio.sleep(60)
    if outcome == "cancelled":
        await db.jobs.cancel("one")
    await asyncio.sleep(150)
    attempts = (await db.jobs.show("one")).attempts
    stubborn.may_end = True
    assert [attempt.outcome for attempt in attempts] == ["lost", outcome]
