"""A job's `writes` binds its result and all under its lease, and results wait out a freeze. Times are virtual."""

import asyncio

import pytest
from support.job_world import Starts, apply_and_start, outcomes, start_runner, until

from bucketlog import Forbidden, InvalidInput, JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual


def limited(function=print, **settings):
    return {"job": JobDefinition(function=function, **{"writes": ["tests/"], "submits": ["report"]} | settings)}


@pytest.mark.parametrize(
    ("result", "refused"),
    [
        ({"put": {"tests/1": 1}, "add": {"tests/n": 1}, "submit": [{"name": "report"}]}, None),
        ({"put": {"tests/1": 1, "flags/a": 1}}, "'flags/a' is outside the `writes` of the job 'job'"),
        ({"delete_prefix": ["k"]}, "'kept' is outside"),
        ({"put": {"tests/1": 1}, "submit": [{"name": "deploy"}]}, "'deploy' is not among the `submits`"),
        ({"many": True}, "'z' is outside"),
    ],
)
@virtual
async def test_a_result_outside_it_fails_the_job_and_its_hook_still_runs(world, result, refused):
    async def job(_):
        return {"put": {f"tests/{n}": n for n in range(2500)} | {"z": 1}} if "many" in result else result

    db, jobs = (await world.start("ann", max_staleness=0)).db, limited(job, on_failure="notify", limit=1)
    await db.apply(jobs)
    await db.commit(put={"kept": 1}, submit=[{"name": "job", "id": id} for id in "ab"])
    await db.work(jobs, until_idle=True)
    for ended in await db.jobs.list(name="job"):
        assert outcomes(ended) == ["failed" if refused else "done"] and (refused or "") in ended.attempts[0].error
    assert bool(await db.get("tests/1")) != bool(refused) and await db.get("kept")
    assert {it.name for it in await db.jobs.list()} == {"job", "notify" if refused else "report"}


@pytest.mark.parametrize("combiner", ["itself", "on demand"])
@virtual
async def test_it_binds_every_write_under_the_lease_even_if_it_came_after_the_start(world, combiner):
    ann, started, applied, refusals = await world.start("ann"), asyncio.Event(), asyncio.Event(), []
    await ann.db.put("kept", 1)
    (trigger := world.folder / "trigger.toml").write_text(
        '[jobs.x]\ncommand = ["true"]\n[triggers.x]\nprefix = "a"\njob = "x"'
    )

    async def job(_):
        db = runner.db
        started.set()
        await applied.wait()
        for attempt in (
            lambda: db.put("flags/a", 1),
            lambda: db.delete("kept", force=True),
            lambda: db.rewind(0, force=True) if combiner == "itself" else db.add("n"),
            lambda: db.freeze("tests/"),
            lambda: db.set_poll_budget(5),
            lambda: db.queues.pause("default"),
            lambda: db.apply(limited(writes=[""]), allow_removal=True),
            lambda: db.apply(config=trigger),
            lambda: db.apply(limited(job, limit=1)),
            lambda: db.schedules.apply(limited(job, schedule="@daily")),
            lambda: db.jobs.submit("deploy"),
            lambda: db.transact(lambda tx: tx.submit("deploy")),
        ):
            with pytest.raises(Forbidden) as refusal:
                await attempt()
            refusals.append(refusal.value.rule)
        async with db.lease("lock"):
            await db.revert((await db.put("tests/undone", 1)).commit)
        await db.jobs.submit("report")
        return {"put": {"tests/1": 1}}

    await ann.db.jobs.submit("job", "a")
    runner = await start_runner(world, "runner", {"job": job})
    await started.wait()
    await ann.db.apply(limited(job))
    if combiner == "on demand":
        await ann.db.snapshot()
        await world.machine("laptop").new_node().join(on_demand=True)
        laptop = await world.start("laptop")
        world.bucket.inject("conflict", "PUT", "head", client="runner")

        async def keep_writing():
            while True:
                await laptop.db.put("tests/busy", 1)

        laptop.spawn(keep_writing())
    applied.set()
    assert outcomes(await ann.db.jobs.wait("a", 120)) == ["done"] and refusals == ["writes"] * 12


@virtual
async def test_widening_it_needs_agreement(world):
    db = (await world.start("ann")).db
    await db.apply(limited())
    await db.apply(limited(writes=["tests/unit/"], submits=[]))
    for wider in {"writes": ["tests/"], "submits": []}, {"writes": []}, {"writes": None, "submits": []}:
        with pytest.raises(InvalidInput, match="the writes of 'job'"):
            await db.apply(limited(**wider))
    for wrong in {"writes": "tests/"}, {"writes": [1]}, {"writes": None}, {"submits": "report"}:
        with pytest.raises(InvalidInput):
            limited(**wrong)


@pytest.mark.parametrize("trouble", [None, "outage", "rewind", "cancel", "crash"])
@virtual
async def test_a_result_waits_out_a_freeze_quietly_and_lands_once(world, trouble):
    db, starts = (await world.start("ann", max_staleness=0)).db, Starts()
    frozen = await db.freeze("result/")
    runner = await apply_and_start(world, "runner", starts.definition(), ttl=6)
    await db.jobs.submit("job", "a")
    await until(lambda: starts)
    await asyncio.sleep(10)
    before = (await checkout_of(db).head()).position.round
    await asyncio.sleep(60)
    assert (await checkout_of(db).head()).position.round < before + 10
    if trouble == "outage":
        outage = world.bucket.inject("unsent")
        await asyncio.sleep(60)
        world.bucket.heal(outage)
    elif trouble == "rewind":
        await db.rewind(frozen.commit)
    elif trouble == "cancel":
        await db.jobs.cancel("a")
    elif trouble == "crash":
        runner.crash()
    await start_runner(world, "other", starts.definition(), ttl=6)
    await asyncio.sleep(120)
    assert (await db.jobs.show("a")).state == ("cancelled" if trouble == "cancel" else "running")
    await db.unfreeze("result/")
    expected = {"cancel": ["cancelled"], "crash": ["lost", "done"]}.get(trouble, ["done"])
    assert outcomes(await db.jobs.wait("a", 5)) == expected and len(starts) == len(expected)
    assert [it.value async for it in db.scan("total")] == [1] * (trouble != "cancel")


@pytest.mark.parametrize("how", ["stop", "cancel"])
@virtual
async def test_a_runner_that_is_stopped_hands_back_a_job_whose_result_waits(world, how):
    db, starts = (await world.start("ann", max_staleness=0)).db, Starts()
    await db.freeze(author="bad")
    runner = await apply_and_start(world, "bad", starts.definition())
    await db.jobs.submit("job", "a")
    await until(lambda: starts)
    await asyncio.sleep(20)
    runner.control.stop() if how == "stop" else runner.working.cancel()
    await asyncio.sleep(3)
    await db.unfreeze(author="bad")
    await asyncio.sleep(3)
    assert runner.working.done() and not await db.get("total")
    await start_runner(world, "other", starts.definition())
    assert outcomes(await db.jobs.wait("a", 5)) == ["stopped", "done"]


@virtual
async def test_results_that_wait_out_a_long_freeze_make_no_commit_and_blame_no_failure(world, caplog):
    db, starts = (await world.start("ann", max_staleness=0)).db, Starts()
    await db.freeze()
    await apply_and_start(world, "runner", starts.definition(), concurrency=5)
    await db.commit(submit=[{"name": "job"}] * 5)
    await asyncio.sleep(20)
    before = (await db.sync()).commit
    await asyncio.sleep(300)
    assert (await db.sync()).commit == before and "not saved yet" not in caplog.text and len(starts) == 5


@virtual
async def test_a_job_with_writes_cannot_move_the_store(world):
    async def job(_):
        await runner.db.move(url + "-moved")

    db = (await world.start("ann", max_staleness=0)).db
    url = (await db.status()).url
    await db.jobs.submit("job", "a")
    runner = await apply_and_start(world, "runner", limited(job))
    assert outcomes(ended := await db.jobs.wait("a", 60)) == ["failed"] and "Forbidden" in ended.attempts[0].error
    assert (await db.status()).url == url and await db.put("a", 1)
