"""Submitting, ordering, retrying, cancelling and pruning."""

import asyncio

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import Conflict, InvalidInput
from bucketlog.jobs.definitions import JobDefinition
from bucketlog_lab.simulation import true_time, virtual


@virtual
async def test_result_completion_and_release_are_one_commit(world, starts):
    db = (await world.start("a")).db
    await db.jobs.submit("job", "one")
    assert (await db.work(starts.definition(), until_idle=True)).done == 1
    job, result = await db.jobs.show("one"), await db.get("result/one")
    assert (job.state, job.commit, job.attempts[0].generation) == ("done", result.version, result.value)
    assert job.attempts[0].runner.startswith("a/")
    assert await db.leases() == []
    assert [record.key async for record in db.scan()] == ["result/one", "total"]


@virtual
async def test_the_same_id_is_the_same_job(world, starts):
    nodes = [await world.start(name) for name in "abc"]
    jobs = await asyncio.gather(*(node.db.jobs.submit("job", "one", {"a": 1, "b": 2}) for node in nodes))
    assert sum(job.created for job in jobs) == 1
    db = nodes[0].db
    await db.work(starts.definition(), until_idle=True)
    assert (await db.jobs.submit("job", "one", {"b": 2, "a": 1})).state == "done"
    with pytest.raises(Conflict, match="other arguments"):
        await db.jobs.submit("job", "one", {"a": 2})
    await db.work(starts.definition(), until_idle=True)
    assert starts.ids == ["one"]


@virtual
async def test_jobs_are_submitted_with_records_or_not_at_all(world):
    db, other = (await world.start("a")).db, (await world.start("b")).db
    with pytest.raises(Conflict):
        await db.commit(put={"k": 1}, expect={"k": 9}, submit=[{"name": "job", "id": "refused"}])
    await other.jobs.submit("job", "raced")
    saved = await db.commit(put={"k": 1}, submit=[{"name": "job", "id": "raced"}, {"name": "job", "id": "with"}])
    in_transaction = await db.transact(lambda tx: tx.submit("job", "tx", tx.get("k").value))
    jobs = {job.id: job for job in await db.jobs.list()}
    assert jobs.keys() == {"raced", "with", "tx"}
    assert (jobs["with"].commit, jobs["tx"].commit, jobs["tx"].args) == (saved.commit, in_transaction.commit, 1)


@virtual
async def test_a_result_can_submit_the_next_job(world):
    async def step(job):
        return {"submit": [{"name": "step", "args": job.args + 1}]} if job.args < 3 else None

    db = (await world.start("a")).db
    await db.jobs.submit("step", args=0)
    await db.work({"step": step}, until_idle=True)
    assert [(job.args, job.state) for job in await db.jobs.list()] == [(n, "done") for n in range(4)]
    assert [job.args for job in await db.jobs.list(limit=1)] == [3]


@pytest.mark.parametrize(
    "bad",
    [
        {"name": ""},
        {"name": "a\0b"},
        {"name": 3},
        {"name": "job", "id": "x" * 513},
        {"name": "job", "args": float("nan")},
        {"name": "job", "args": "x" * 100_000},
        {"name": "job", "priority": 1.5},
        {"name": "job", "delay": -1},
        {"name": "job", "command": ["rm"]},
        "job",
    ],
)
@virtual
async def test_a_bad_submission_writes_nothing(world, bad):
    db = (await world.start("a")).db
    with pytest.raises(InvalidInput):
        await db.commit(put={"k": 1}, submit=[bad])
    assert (await db.sync()).commit == 0


@virtual
async def test_priority_then_order_of_submission(world, starts):
    db = (await world.start("a")).db
    await db.commit(submit=[{"name": "job", "id": id} for id in "zya"])
    await db.jobs.submit("job", "low", priority=-1)
    await db.jobs.submit("job", "late", priority=9, delay=20)
    await db.jobs.submit("urgent", "by definition")
    await db.jobs.submit("job", "high", priority=5)
    urgent = JobDefinition(function=starts.run, priority=7)
    await db.work(starts.definition() | {"urgent": urgent}, until_idle=True)
    assert starts.ids == ["by definition", "high", "z", "y", "a", "low", "late"]
    assert starts[-1][2] >= 19


@virtual
async def test_a_runner_takes_only_its_queues_and_names(world, starts):
    db = (await world.start("a")).db
    definitions = starts.definition() | {"train": JobDefinition(function=starts.run, queue="gpu")}
    await db.commit(submit=[{"name": name, "id": name} for name in ("job", "train", "unknown")])
    await db.jobs.submit("job", "moved", queue="gpu")
    await db.work(definitions, until_idle=True)
    assert starts.ids == ["job"]
    await db.work(definitions, until_idle=True, queues=["gpu"])
    assert starts.ids == ["job", "train", "moved"]
    assert [job.id for job in await db.jobs.list("pending")] == ["unknown"]


@virtual
async def test_concurrency_is_used_and_not_exceeded(world, starts):
    db = (await world.start("a")).db
    await db.commit(submit=[{"name": "job", "args": {"seconds": 10}}] * 7)
    await db.work(starts.definition(), until_idle=True, concurrency=3)
    assert [int(at // 10) for _, _, at in starts] == [0, 0, 0, 1, 1, 1, 2]


@virtual
async def test_failures_are_retried_only_if_asked_with_backoff(world):
    times = []

    async def fail(job):
        times.append(true_time())
        raise ValueError(f"try {job.attempt}")

    db = (await world.start("a")).db
    await db.jobs.submit("job", "once")
    await db.work({"job": fail}, until_idle=True)
    assert outcomes(await db.jobs.show("once")) == ["failed"]
    await db.jobs.retry("once")
    report = await db.work({"job": JobDefinition(function=fail, retries=2, backoff=10)}, until_idle=True)
    job = await db.jobs.show("once")
    assert (job.state, report.failed, job.attempts[-1].error) == ("failed", 3, "ValueError: try 4")
    assert "Traceback" in job.attempts[-1].output
    assert (round(times[2] - times[1], -1), round(times[3] - times[2], -1)) == (10, 20)


@pytest.mark.parametrize("result", [{"put": {"k": 1}, "expect": {"k": 7}}, {"puts": {}}, 7, {"submit": [{}]}])
@virtual
async def test_a_refused_result_fails_the_job_and_saves_nothing(world, result):
    async def give(job):
        return result

    db = (await world.start("a")).db
    await db.jobs.submit("job", "one")
    await db.work({"job": give}, until_idle=True)
    job = await db.jobs.show("one")
    assert job.state == "failed"
    assert job.attempts[0].error.startswith("Its result was not saved.")
    assert not (await db.get("k")).exists


@virtual
async def test_timeout(world, starts):
    db = (await world.start("a")).db
    await db.jobs.submit("job", "slow", {"seconds": 100})
    await db.work(starts.definition(timeout=5), until_idle=True)
    job = await db.jobs.show("slow")
    assert (job.state, outcomes(job)) == ("failed", ["timeout"])
    assert true_time() < 10


@virtual
async def test_cancel_and_retry(world, starts):
    db = (await world.start("a")).db
    await db.jobs.submit("job", "pending")
    assert (await db.jobs.cancel("pending")).state == "cancelled"
    assert await db.jobs.cancel("absent") is None
    await db.jobs.submit("job", "running", {"seconds": 20})
    await start_runner(world, "b", starts.definition(), concurrency=2)
    await until(lambda: starts)
    with pytest.raises(Conflict, match="is running"):
        await db.jobs.retry("running")
    assert (await db.jobs.cancel("running")).state == "cancelled"
    retried = await db.jobs.retry("running")  # the runner may already have claimed it
    assert (retried.state, outcomes(retried)) in [("pending", ["cancelled"]), ("running", ["cancelled", "running"])]
    assert outcomes(await db.jobs.wait("running")) == ["cancelled", "done"]
    assert (starts.ids, (await db.get("total")).value) == (["running"] * 2, 1)
    for change in db.jobs.cancel, db.jobs.retry:
        with pytest.raises(Conflict, match="done"):
            await change("running")


@virtual
async def test_a_cancel_that_the_runner_has_not_seen_refuses_its_result(world):
    db = (await world.start("a")).db
    asked = asyncio.Event()

    async def job(job):
        await asked.wait()
        return {"put": {"k": 1}}

    await db.jobs.submit("job", "one")
    runner = await start_runner(world, "b", {"job": job}, until_idle=True)
    await asyncio.sleep(2)
    await db.jobs.cancel("one")
    asked.set()
    assert (await runner.working).cancelled == 1
    await db.sync()
    assert not (await db.get("k")).exists


@virtual
async def test_ended_jobs_are_pruned_after_their_retention(world, starts):
    db = (await world.start("a", follow=False, max_staleness=0)).db
    await db.commit(submit=[{"name": name, "id": name} for name in ("job", "kept", "unknown")])
    definitions = starts.definition(keep_days=0.01) | {"kept": starts.run}
    await (await start_runner(world, "b", definitions, until_idle=True)).working
    assert len(await db.jobs.list()) == 3
    await world.machine("b").nodes[0].db.close()
    await asyncio.sleep(3700)
    await (await start_runner(world, "b", definitions, until_idle=True)).working
    assert [job.id for job in await db.jobs.list()] == ["kept", "unknown"]
    assert (await db.jobs.submit("job", "job")).created


@virtual
async def test_work_follows_the_log_even_if_opened_without(world, starts):
    runner, db = (await world.start("a", follow=False)).db, (await world.start("b")).db
    working = asyncio.create_task(runner.work(starts.definition()))
    await asyncio.sleep(10)
    await db.jobs.submit("job", "one")
    assert (await db.jobs.wait("one", timeout=5)).state == "done"
    working.cancel()
