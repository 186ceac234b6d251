"""Jobs that wait for other jobs."""

import asyncio

import pytest
from support.job_world import end_as_old_runner, holds_left, start_runner, until

from bucketlog import Conflict, InvalidInput
from bucketlog.api.database import checkout_of
from bucketlog.jobs.definitions import JobDefinition
from bucketlog.jobs.ledger import holds, keys, ledger, submit
from bucketlog.protocol.proposals import Request
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import run
from bucketlog_lab.simulation.world import World


def job(id, *after, name="job", when="done", **args):
    return {"name": name, "id": id, "after": after, "when": when, "args": args}


async def red(job):
    raise ValueError


async def states(db):
    return {job.id: job.state for job in await db.jobs.list()}


def test_a_report_starts_once_and_only_after_shards_that_end_together(world, starts):
    async def scenario():
        db = (await world.start("user")).db
        shards = [job(f"shard-{n}", "build", seconds=2) for n in range(24)]
        await db.commit(submit=[job("report", *(each["id"] for each in shards)), *shards, job("build", seconds=3)])
        assert (
            await db.jobs.show("report")
        ).reason == "It waits for 'shard-0', 'shard-1', 'shard-2' and 21 more to be done."
        for n in range(6):
            await start_runner(world, f"r{n}", starts.definition(), concurrency=4)
        assert (await db.jobs.wait("report")).state == "done"
        times = {id: at for id, _, at in starts}
        assert len(starts) == len(times) == 26
        assert all(times["build"] + 3 < times[each["id"]] < times["report"] - 2 for each in shards)
        assert holds_left(db) == []
        assert "release held jobs" not in [commit.message async for commit in db.log(system=True)]

    run(scenario())


@pytest.mark.parametrize(("others", "claims"), [([], 1), (["due"], 3)])
def test_a_completion_claims_the_next_step_unless_another_job_is_due(world, starts, others, claims):
    async def scenario():
        db = (await world.start("user")).db
        await db.commit(
            submit=[job("a", seconds=2), job("b", "a"), job("c", "b"), *(job(id, seconds=2) for id in others)]
        )
        await db.work(starts.definition(), until_idle=True)
        assert starts.ids == ["a", *others, "b", "c"]
        assert sum([commit.message.startswith("start job") async for commit in db.log(system=True)]) == claims

    run(scenario())


def test_a_failure_cancels_what_needs_it_and_one_retry_brings_all_back(world, starts):
    async def scenario():
        db = (await world.start("user")).db
        jobs = [job("red", name="red"), job("slow", seconds=500), job("deploy", "slow", "red"), job("mail", "deploy")]
        await db.commit(submit=[*jobs, job("tidy", "deploy", when="ended")])
        first = await start_runner(world, "first", starts.definition() | {"red": red}, concurrency=2)
        await db.jobs.wait("tidy")
        assert await states(db) == {
            "red": "failed",
            "slow": "running",
            "deploy": "cancelled",
            "mail": "cancelled",
            "tidy": "done",
        }
        assert (await db.jobs.show("deploy")).reason == "It needs 'red' to be done, which ended as failed."
        assert (await db.jobs.show("mail")).reason == "It needs 'deploy' to be done, which ended as cancelled."
        assert holds_left(db) == []
        with pytest.raises(Conflict, match="'red' to be done"):
            await db.jobs.retry("deploy")
        late = await db.jobs.submit("job", "late", after=["red"])
        assert (late.state, late.reason) == ("cancelled", "It needs 'red' to be done, which ended as failed.")

        first.control.drain()
        await start_runner(world, "mended", starts.definition() | {"red": starts.run})
        assert len(await db.jobs.retry_many(since=0, dry_run=True)) == 4
        assert (await db.jobs.show("red")).state == "failed"
        assert {job.id for job in await db.jobs.retry_many(since=0)} == {"red", "deploy", "mail", "late"}
        await db.jobs.wait("mail")
        assert set((await states(db)).values()) == {"done"}
        assert starts.ids[-2:] == ["deploy", "mail"]

    run(scenario())


def test_a_cancelled_dependency_counts_as_ended_only_once_its_code_has_stopped(world, starts):
    async def stubborn(job):
        starts.append((job.id, 0, 0))
        try:
            await asyncio.sleep(100)
        finally:
            await asyncio.sleep(3)
            starts.append(("stopped", 0, 0))

    async def scenario():
        db = (await world.start("user")).db
        await db.commit(submit=[job("a", name="stubborn"), job("b", "a", when="ended"), job("c", "a")])
        await start_runner(world, "r", starts.definition() | {"stubborn": stubborn}, concurrency=2)
        await until(lambda: starts)
        await db.jobs.cancel("a")
        await db.jobs.wait("b")
        assert starts.ids == ["a", "stopped", "b"]
        assert (await db.jobs.show("c")).state == "cancelled"

    run(scenario())


def test_cancelling_by_filter_sets_no_job_free_on_the_way(world):
    async def scenario():
        db = (await world.start("user")).db
        chain = [job(f"{n}", *[f"{n - 1}"] * (n > 0), when="ended") for n in range(1200)]
        await db.commit(submit=[*chain, job("other", name="other")])
        assert len(await db.jobs.cancel_many(name="job")) == 1200
        assert [job.id for job in await db.jobs.list("pending")] == ["other"]
        assert holds_left(db) == []
        assert not any(ledger.load(checkout_of(db).local.view(), each["id"]).stored.ready_at for each in chain)
        assert await db.jobs.retry_many(name="job") == []  # a person cancelled them
        assert len(await db.jobs.retry_many("cancelled")) == 1200
        assert [(queue.ready, queue.held) for queue in await db.queues.list()] == [(2, 1199)]
        with pytest.raises(InvalidInput, match="Say which jobs"):
            await db.jobs.cancel_many()

    run(scenario())


@pytest.mark.parametrize(
    ("jobs", "error", "message"),
    [
        ([job("a", "a")], InvalidInput, "'a' after 'a'"),
        ([job("a", "c"), job("b", "a"), job("c", "b")], InvalidInput, "'a' after 'c' after 'b' after 'a'"),
        ([job("a", "nobody", when="ended")], Conflict, "no job 'nobody'.*pruned"),
        ([job("old", "a"), job("a")], Conflict, "other dependencies"),
        ([job("a") | {"after": "old"}], InvalidInput, "a list of ids"),
        ([job("a", 5)], InvalidInput, "job id"),
        ([job("a", "old", when="failed")], InvalidInput, '"done" or "ended"'),
        ([job("a", *map(str, range(10_001)))], InvalidInput, "at most 10,000"),
    ],
)
def test_a_bad_dependency_refuses_the_whole_commit(world, jobs, error, message):
    async def scenario():
        db = (await world.start("user")).db
        await db.commit(submit=[job("old")])
        with pytest.raises(error, match=message):
            await db.commit(put={"k": 1}, submit=jobs)
        assert (await states(db), (await db.get("k")).exists) == ({"old": "pending"}, False)

    run(scenario())


def test_a_dependency_that_a_stale_copy_lacks_is_not_called_unknown(world):
    async def scenario():
        stale = (await world.start("stale", follow=False, max_staleness=60)).db
        await stale.sync()
        await (await world.start("user")).db.jobs.submit("job", "a")
        assert (await stale.commit(add={"n": 1}, submit=[job("b", "a")])).totals == {"n": 1}

    run(scenario())


def test_a_result_or_a_transaction_can_submit_the_next_steps(world, starts):
    async def plan(planner):
        return {"submit": [job("last", "first", planner.id), job("first", planner.id)]}

    async def scenario():
        db = (await world.start("user")).db
        await db.transact(lambda tx: tx.submit("plan", "plan", after=[tx.submit("job", "zeroth")]))
        await db.work(starts.definition() | {"plan": plan}, concurrency=3, until_idle=True)
        assert starts.ids == ["zeroth", "first", "last"]

    run(scenario())


@pytest.mark.parametrize("runner_is_up", [False, True])
@pytest.mark.parametrize("ending", ["done", "failed", "pruned"])
def test_a_job_that_an_old_runner_ends_releases_those_that_wait(world, starts, ending, runner_is_up):
    async def scenario():
        db = (await world.start("user")).db
        await db.commit(submit=[job("a", name="old"), job("b", "a"), job("c", "a", when="ended")])
        if runner_is_up:
            await start_runner(world, "r", starts.definition())
            await asyncio.sleep(5)
        if ending == "pruned":
            deleted = [keys.job_key("a"), keys.waiting_key(("old", None, None), "a")]
            await checkout_of(db).commit(Request(ledger.writes_of(dict.fromkeys(deleted))))
        else:
            await end_as_old_runner(db, "a", ending)
        if not runner_is_up:
            await db.work(starts.definition(), until_idle=True)
        b, c = await db.jobs.wait("b", 20), await db.jobs.wait("c", 20)
        assert (b.state, c.state) == ("done" if ending == "done" else "cancelled", "done")
        assert ending == "done" or ending in b.reason

    run(scenario())


def test_a_dependency_that_is_done_may_be_pruned_while_others_are_awaited(starts):
    async def scenario():
        db = (await world.start("user")).db
        await db.commit(submit=[job("a"), job("slow", seconds=100), job("b", "a", "slow")])
        await start_runner(world, "r", starts.definition(keep_days=0), concurrency=2)
        await asyncio.sleep(60)
        assert await db.jobs.show("a") is None
        await until(lambda: "b" in starts.ids)

    with World(tuning=Tuning(job_prune_interval_s=10)) as world:
        run(scenario())


def test_a_fan_out_too_wide_for_one_commit_is_finished_by_the_chore(world, starts, monkeypatch):
    monkeypatch.setattr(holds, "_MOST_FURTHER_CHANGES", 10)

    async def scenario():
        db = (await world.start("user")).db
        chain = [job(f"c{n}", f"c{n - 1}" if n else "red") for n in range(20)]
        await db.commit(submit=[job("a"), job("red", name="red"), *chain, *(job(f"b{n}", "a") for n in range(20))])
        await db.work(starts.definition() | {"red": red}, until_idle=True)
        assert (len(starts), len(await db.jobs.list("cancelled")), holds_left(db)) == (21, 20, [])

    run(scenario())


def test_a_rewind_of_a_dependencys_results_does_not_cancel_the_job_that_it_released(world, starts):
    async def scenario():
        db = (await world.start("user")).db
        before = await db.commit(submit=[job("a"), job("b", "a", name="other")])
        await db.work(starts.definition(), until_idle=True)
        await db.rewind(before.commit)
        assert (await db.jobs.show("b")).state == "pending"

    run(scenario())


def test_an_attempt_that_fails_can_save_its_results(world):
    async def shard(job):
        return {"add": {"failures": 3}, "fail": "3 tests failed"}

    async def scenario():
        db = (await world.start("user")).db
        await db.jobs.submit("shard", "a")
        await db.work({"shard": JobDefinition(function=shard, retries=1, backoff=1)}, until_idle=True)
        shown = await db.jobs.show("a")
        assert (shown.state, [it.error for it in shown.attempts]) == ("failed", ["3 tests failed"] * 2)
        assert (await db.get("failures")).value == 6

    run(scenario())


@virtual
async def test_a_job_can_be_submitted_after_shards_that_are_running(world, starts):
    world.bucket.profile = "s3"
    me, shards = await world.start("me", timeout=10), [f"shard-{n}" for n in range(800)]
    await me.db.commit(submit=[job(id, seconds=0.5 + n % 7 / 14) for n, id in enumerate(shards)])
    for name in "ab":
        await start_runner(world, name, starts.definition(), concurrency=16)
    await until(lambda: len(starts) > 50)
    await me.run(me.db.jobs.submit("job", "report", after=shards))
    assert len(starts) < 200
    assert (await me.db.jobs.wait("report", 120)).state == "done"
    assert (len(starts), starts.ids[-1], holds_left(me.db)) == (801, "report", [])


@virtual
async def test_a_submission_after_many_jobs_is_overtaken_by_their_ends(world, starts):
    me, shards = await world.start("me"), [f"shard-{n}" for n in range(30)]
    checkout = checkout_of(me.db)
    await start_runner(world, "runner", starts.definition(), concurrency=30)
    await me.db.commit(submit=[job(id, seconds=5) for id in shards])
    planned = await submit.dated_addition(checkout, submit.prepare(checkout, [job("report", *shards)]), 0)
    await asyncio.sleep(20)
    await checkout.commit(planned)
    assert (await me.db.jobs.wait("report", 10)).state == "done"


async def submit_wide_and_deep(db):
    chain = [job(f"c{n}", f"c{n - 1}" if n else "a") for n in range(20)]
    await db.commit(submit=[*chain, *(job(f"b{n}", "a") for n in range(20))])


@pytest.mark.parametrize("is_filtered", [False, True])
@virtual
async def test_a_cancel_reaches_every_dependent_with_no_runner_up(world, monkeypatch, is_filtered):
    monkeypatch.setattr(holds, "_MOST_FURTHER_CHANGES", 10)
    db = (await world.start("user")).db
    await db.commit(submit=[job("a")])
    await submit_wide_and_deep(db)
    await (db.jobs.cancel_many(id_prefix="a") if is_filtered else db.jobs.cancel("a"))
    assert (set((await states(db)).values()), holds_left(db)) == ({"cancelled"}, [])


@pytest.mark.parametrize("is_filtered", [False, True])
@virtual
async def test_a_retry_after_a_rewind_brings_back_no_dependent(world, starts, monkeypatch, is_filtered):
    monkeypatch.setattr(holds, "_MOST_FURTHER_CHANGES", 10)
    db = (await world.start("user")).db
    before = await db.put("release", 1)
    await db.commit(put={"release": 2}, submit=[job("a")])
    await submit_wide_and_deep(db)
    await db.rewind(before.commit)
    await (db.jobs.retry_many("cancelled", id_prefix="a") if is_filtered else db.jobs.retry("a"))
    await db.work(starts.definition(), until_idle=True)
    assert starts.ids == ["a"]
