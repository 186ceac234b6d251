"""One start a lease and one saved result a job, whatever happens to runners and the bucket."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import LeaseLost, OutcomeUnknown, aio
from bucketlog.api.database import checkout_of
from bucketlog.protocol.proposals import new_id
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


async def one_running_job(world, starts, seconds=20, **settings):
    db = (await world.start("director")).db
    await db.jobs.submit("job", "one", {"seconds": seconds})
    holder = await start_runner(world, "holder", starts.definition(**settings), ttl=10)
    await until(lambda: starts)
    return db, holder


@virtual
async def test_a_dead_runners_job_is_taken_over(world, starts):
    db, holder = await one_running_job(world, starts)
    holder.crash()
    died_at = true_time()
    await (await start_runner(world, "heir", starts.definition(), until_idle=True)).working
    assert outcomes(await db.jobs.wait("one")) == ["lost", "done"]
    assert 10 < starts[1][2] - died_at < 15


@virtual
async def test_one_attempt_never_reruns(world, starts):
    db, holder = await one_running_job(world, starts, attempts=1)
    holder.crash()
    await (await start_runner(world, "heir", starts.definition(), until_idle=True)).working
    assert ((await db.jobs.wait("one")).state, len(starts)) == ("lost", 1)


@virtual
async def test_a_frozen_runner_saves_neither_writes_nor_result(world, starts):
    db, thawed, refusals = (await world.start("director")).db, asyncio.Event(), []

    async def stale(job):
        with suppress(asyncio.CancelledError):
            await thawed.wait()
        try:
            await holder.db.put("stale", 1)
        except (LeaseLost, asyncio.CancelledError) as error:
            refusals.append(error)
        return {"put": {"stale": 2}}

    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": stale}, ttl=10, until_idle=True)
    await asyncio.sleep(2)
    holder.machine.freeze()
    await (await start_runner(world, "heir", starts.definition(), until_idle=True)).working
    holder.machine.thaw()
    thawed.set()
    assert (await holder.working).lost == 1
    await db.sync()
    assert refusals and not (await db.get("stale")).exists
    assert outcomes(await db.jobs.show("one")) == ["lost", "done"]


@pytest.mark.parametrize("kind", ["lost_reply", "applied_500", "resent", "hang_reply", "late_write"])
@virtual
async def test_unanswered_claims_and_completions_run_and_save_once(world, starts, kind):
    db = (await world.start("a")).db
    await db.commit(submit=[{"name": "job"}] * 3)
    world.bucket.inject(kind, "PUT", "head", seconds=1)
    assert (await db.work(starts.definition(), until_idle=True)).done == 3
    assert (len(starts), (await db.get("total")).value) == (3, 3)


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_fleet_under_failures_kills_and_pauses(starts, seed):
    with World(seed) as world:
        db = (await world.start("director")).db
        await db.commit(submit=[{"name": "job", "id": str(n), "args": {"seconds": n % 3}} for n in range(60)])
        runners = [await start_runner(world, f"r{n}", starts.definition(attempts=20), ttl=8) for n in range(6)]
        for kind in "slow_down", "missing", "lost_reply":
            world.bucket.inject(kind, probability=0.1)
        await asyncio.sleep(4)
        runners[0].crash()
        runners[1].pause()
        await asyncio.sleep(15)
        runners[1].resume()
        jobs = [await db.jobs.wait(str(n)) for n in range(60)]
        assert {job.state for job in jobs} == {"done"}
        assert (await db.get("total")).value == 60
        assert len({generation for _, generation, _ in starts}) == len(starts)
        for job in jobs:
            assert (await db.get(f"result/{job.id}")).value == job.attempts[-1].generation


@virtual
async def test_the_ledger_crosses_a_rewind(world, starts):
    db = (await world.start("director")).db
    before = await db.put("k", 1)
    await db.snapshot()
    await db.commit(submit=[{"name": "job", "id": "done"}, {"name": "job", "id": "running", "args": {"seconds": 9}}])
    await start_runner(world, "a", starts.definition())
    await until(lambda: len(starts) == 2)
    await db.rewind(before.commit)
    assert outcomes(await db.jobs.wait("running")) == ["done"]
    assert (starts.ids, (await db.get("total")).value) == (["done", "running"], 1)


@virtual
async def test_a_job_whose_grant_recover_closed_runs_again(starts):
    with World(tuning=Tuning(max_ttl_s=10)) as world:
        db, holder = await one_running_job(world, starts)
        holder.crash()
        await db.sync()
        world.bucket.delete("head")
        node = world.machine("director").nodes[0]
        await db.close()
        await aio.recover(node.machine.path, environment=node.env, bucket=node.bucket)
        heir = await start_runner(world, "director", starts.definition(), ttl=10, until_idle=True)
        await heir.working
        assert outcomes(await heir.db.jobs.show("one")) == ["lost", "done"]


@virtual
async def test_the_first_signal_drains_and_the_second_stops(world, starts):
    db, holder = await one_running_job(world, starts)
    await db.jobs.submit("job", "two", {"seconds": 50})
    holder.control.signal()
    assert (await holder.working).done == 1
    assert starts.ids == ["one"]
    second = await start_runner(world, "second", starts.definition())
    await until(lambda: len(starts) == 2)
    second.control.signal()
    second.control.signal()
    assert (await second.working).stopped == 1
    await db.sync()
    job = await db.jobs.show("two")
    assert (job.state, outcomes(job), await db.leases()) == ("pending", ["stopped"], [])


@virtual
async def test_until_idle_waits_for_a_job_that_runs_elsewhere(world, starts):
    db, _ = await one_running_job(world, starts)
    await db.work({"other": starts.run}, until_idle=True)
    assert (await db.jobs.show("one")).state == "done"


@pytest.mark.parametrize("is_completion", [False, True])
@virtual
async def test_a_far_runner_settles_a_commit_that_takes_over_its_timeout_to_find(
    world, starts, monkeypatch, is_completion
):
    db = (await world.start("director")).db
    await db.jobs.submit("job", "one")
    far = await world.start("far", timeout=2)
    checkout, doubts = checkout_of(far.db), []
    commit = checkout.commit

    async def unheard_once(request, *arguments, **options):
        if doubts or not request.message.startswith("job one: done" if is_completion else "start job"):
            return await commit(request, *arguments, **options)
        unsent = new_id(checkout.position.round, 512, Random(0))  # a completion that landed would end the lease
        id = unsent if is_completion else (await commit(request, *arguments, **options)).id
        await db.put("k", 1)
        monkeypatch.setattr(checkout._log, "_held_rounds", lambda after: [])  # as after a restore
        doubts.append(world.bucket.inject("slow_reply", "GET", "head", client="far", seconds=1.1))
        raise OutcomeUnknown("No reply came.", id.hex())

    monkeypatch.setattr(checkout, "commit", unheard_once)
    working = far.spawn(far.db.work(starts.definition(), ttl=60, max_jobs=1))
    assert (await asyncio.wait_for(working, 50)).done == 1
    assert doubts and len(starts) == 1 and outcomes(await db.jobs.wait("one")) == ["done"]
