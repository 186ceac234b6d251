"""A pipeline keeps its order through retries, cancels, losses, prunings and changes of limit."""

import asyncio

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import Conflict
from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import limits
from bucketlog.jobs.ledger.holds import Limit
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


class Stages(list):
    """Notes each start and end. A job takes `seconds`, and fails in its first `failures` attempts."""

    async def run(self, job):
        self.append(f"+{job.id}")
        await asyncio.sleep(job.args.get("seconds", 0))
        self.append(f"-{job.id}")
        if job.attempt <= job.args.get("failures", 0):
            raise ValueError

    def definition(self, **settings):
        return {"job": JobDefinition(function=self.run, **settings)}


@pytest.fixture
def stages():
    return Stages()


def job(id, *after, when="done", queue=None, **args):
    return {"name": "job", "id": id, "after": after, "when": when, "queue": queue, "args": args}


async def states(db):
    return {job.id: job.state for job in await db.jobs.list()}


@virtual
async def test_a_report_waits_again_for_a_shard_that_is_retried(world, stages):
    db = (await world.start("user")).db
    await db.commit(submit=[job("a", seconds=20, failures=1), job("b", seconds=30), job("z", "a", "b", when="ended")])
    await start_runner(world, "r", stages.definition(), concurrency=3)
    await db.jobs.wait("a")
    await db.jobs.retry("a")
    assert (await db.jobs.show("z")).reason == "It waits for 'a', 'b' to end."
    await db.jobs.wait("z")
    assert stages[-4:] == ["-b", "-a", "+z", "-z"]


@virtual
async def test_a_report_that_only_lacked_a_runner_waits_again(world, stages):
    db = (await world.start("user")).db
    await db.commit(submit=[job("a", seconds=20, failures=1), job("z", "a", when="ended", queue="reports")])
    await start_runner(world, "r", stages.definition())
    await db.jobs.wait("a")
    await db.jobs.retry("a")
    assert (await db.jobs.show("z")).reason == "It waits for 'a' to end."
    await start_runner(world, "reporter", stages.definition(), queues=["reports"])
    await db.jobs.wait("z")
    assert stages == ["+a", "-a", "+a", "-a", "+z", "-z"]


@virtual
async def test_a_shard_and_its_report_that_are_retried_together_run_in_order(world, stages):
    db = (await world.start("user")).db
    await db.commit(submit=[job("shard", seconds=5, failures=1), job("report", "shard", when="ended", failures=1)])
    await db.work(stages.definition(), concurrency=2, until_idle=True)
    assert len(await db.jobs.retry_many(since=0)) == 2
    await db.work(stages.definition(), concurrency=2, until_idle=True)
    assert stages == ["+shard", "-shard", "+report", "-report"] * 2


@pytest.mark.parametrize("how", ["by id", "by filter"])
@virtual
async def test_a_deploy_that_a_person_cancels_after_its_test_did_stays_cancelled(world, stages, how):
    db = (await world.start("user")).db
    await db.commit(submit=[job("test", failures=1), job("deploy", "test")])
    await db.work(stages.definition(), until_idle=True)
    await (db.jobs.cancel("deploy") if how == "by id" else db.jobs.cancel_many(since=0))
    assert [job.id for job in await db.jobs.retry_many(since=0)] == ["test"]
    await db.work(stages.definition(), until_idle=True)
    assert await states(db) == {"test": "done", "deploy": "cancelled"}


@pytest.mark.parametrize("is_submitted_late", [False, True])
@virtual
async def test_a_lost_build_that_others_have_acted_on_stays_lost(world, stages, is_submitted_late):
    db, definition = (await world.start("user")).db, stages.definition(attempts=1)
    following = [job("cleanup", "build", when="ended"), job("deploy", "build")]
    await db.commit(submit=[job("build", seconds=60), *following * (not is_submitted_late)])
    await start_runner(world, "holder", definition, ttl=3)
    await until(lambda: stages)
    fault = world.bucket.inject("outage", client="holder")
    await start_runner(world, "other", definition, ttl=3)
    assert (await db.jobs.wait("build")).state == "lost"
    await db.commit(submit=following)
    await db.jobs.wait("cleanup")
    world.bucket.heal(fault)
    await asyncio.sleep(120)
    assert await states(db) == {"build": "lost", "cleanup": "done", "deploy": "cancelled"}
    assert (stages, outcomes(await db.jobs.show("build"))) == (["+build", "+cleanup", "-cleanup"], ["lost"])


@pytest.mark.parametrize("args", [{}, {"seconds": 1}])
@virtual
async def test_an_id_that_has_just_been_pruned_makes_a_new_job(stages, args):
    with World(tuning=Tuning(job_prune_interval_s=2)) as world:
        db, stale = (await world.start("user")).db, (await world.start("stale", follow=False)).db
        await db.commit(submit=[job("a")])
        await stale.sync()
        await start_runner(world, "r", stages.definition(keep_days=0))
        while await db.jobs.show("a"):
            await asyncio.sleep(1)
        await stale.commit(put={"k": 1}, submit=[job("a", **args)])
        await until(lambda: stages == ["+a", "-a"] * 2)


@virtual
async def test_a_job_does_not_wait_for_another_that_took_its_dependencys_id(stages):
    with World(tuning=Tuning(job_prune_interval_s=2)) as world:
        db = (await world.start("user")).db
        await db.commit(submit=[job("a"), job("slow", seconds=60), job("z", "a", "slow", when="ended")])
        await start_runner(world, "r", stages.definition(keep_days=0), concurrency=2)
        while await db.jobs.show("a"):
            await asyncio.sleep(1)
        await db.commit(submit=[job("a", "z")])
        await until(lambda: stages[-4:] == ["+z", "-z", "+a", "-a"])


@pytest.mark.parametrize("rule", [{"expect": {"jobs/hold/k": 7}}, {"at_least": {"jobs/hold/k": 7}}])
@virtual
async def test_a_users_key_is_never_taken_for_a_hold(world, rule):
    async def ending(job):
        return {"put": {"k": 1}, **rule}

    db = (await world.start("user")).db
    async with asyncio.timeout(60):
        with pytest.raises(Conflict, match="jobs/hold/k"):
            await db.commit(put={"k": 1}, submit=[job("a")], **rule)
        await db.commit(submit=[job("a"), job("b", "a", when="ended")])
        await db.work({"job": ending}, until_idle=True)
    assert await states(db) == {"a": "failed", "b": "failed"}


async def set_limit(db, most):
    """Only the first commit of a change of limit, as if its sender died there."""
    checkout = checkout_of(db)
    await checkout.update(lambda view: limits.setting("job", Limit(most), view))


@pytest.mark.parametrize("running", [0, 3])
@virtual
async def test_a_lowered_limit_holds_jobs_that_had_their_turn_and_keeps_their_order(world, stages, running):
    db = (await world.start("user")).db
    await set_limit(db, 4)
    await db.commit(submit=[job(id, seconds=30) for id in "fedcba"])
    if running:
        await start_runner(world, "first", stages.definition(), concurrency=running)
        await until(lambda: len(stages) == running)
    await set_limit(db, 1)
    await start_runner(world, "second", stages.definition(), concurrency=4)
    await db.jobs.wait("a")
    assert stages[2 * running :] == [sign + id for id in "fedcba"[running:] for sign in "+-"]


@virtual
async def test_a_lowered_limit_holds_the_retries_of_jobs_that_were_running(world, stages):
    db = (await world.start("user")).db
    await set_limit(db, 2)
    await db.commit(submit=[job(id, seconds=10, failures=1) for id in "ab"])
    await start_runner(world, "r", stages.definition(retries=1), concurrency=2)
    await until(lambda: len(stages) == 2)
    await set_limit(db, 1)
    await until(lambda: len(stages) == 8)
    assert [each[0] for each in stages[4:]] == list("+-+-")


@pytest.mark.parametrize(("count", "text", "commits"), [(6000, "", 2), (100, "x" * 99_000, 3)], ids=["many", "large"])
@virtual
async def test_cancelling_by_filter_takes_few_commits_of_bounded_size(world, count, text, commits):
    db = (await world.start("user")).db
    saved = await db.commit(submit=[job("other"), *(job(f"run/{n}", text=text) for n in range(count))])
    assert len(await db.jobs.cancel_many(id_prefix="run/")) == count
    assert (db.position.commit - saved.commit, [it.id for it in await db.jobs.list("pending")]) == (commits, ["other"])
