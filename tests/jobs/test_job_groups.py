"""A newer run replaces an older, and a whole pipeline can be waited for. Times here are virtual."""

import asyncio

import pytest
from support.job_world import holds_left, start_runner, until

from bucketlog import Conflict, InvalidInput, JobDefinition
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys
from bucketlog_lab.simulation import true_time, virtual


async def person(world, name="ann"):
    return (await world.start(name, max_staleness=0)).db


def run(name, seconds=0, shards=2, group="pr-7"):
    """A build, its shards, and a report that follows them however they end."""
    terms = {"name": "job", "args": {"seconds": seconds}, "group": group, "supersede": True}
    tests = [terms | {"id": f"{name}/test-{n}", "after": [f"{name}/build"]} for n in range(shards)]
    report = terms | {"id": f"{name}/report", "after": [it["id"] for it in tests], "when": "ended"}
    return [terms | {"id": f"{name}/build"}, *tests, report]


async def states(db, prefix):
    return {job.state for job in await db.jobs.list(id_prefix=prefix)}


@pytest.mark.parametrize("limit", [None, 1])
@pytest.mark.parametrize("way", ["commit", "transact"])
@virtual
async def test_a_pipeline_cancels_the_last_in_its_own_commit_and_a_repeat_cancels_nothing(world, starts, way, limit):
    ann, bob = await person(world), await person(world, "bob")
    await start_runner(world, "runner", starts.definition(limit=limit), concurrency=2)
    await ann.commit(submit=run("old", 30))
    await ann.commit(submit=run("other", 30, group="pr-70"))
    await until(lambda: any(id.startswith("old/test") for id in starts.ids), 300)
    if way == "commit":
        saved = await bob.commit(submit=run("new", 5))
    else:
        saved = await bob.transact(lambda txn: [txn.submit(**job) for job in run("new", 5)])
    build, *rest = await ann.jobs.list(id_prefix="old/")
    assert build.state == "done" and build.superseded_by is None
    assert {(it.state, it.cancelled_by, it.superseded_by) for it in rest} == {("cancelled", "bob", "new/build")}
    assert (await ann.jobs.show("old/report")).commit == saved.commit
    await ann.commit(submit=run("old", 30))
    assert {job.state for job in await ann.jobs.wait_many("new/") + await ann.jobs.wait_many("other/")} == {"done"}
    assert [it.key async for it in await ann.scan("result/old/")] == ["result/old/build"]
    assert [key for key in holds_left(ann) if not key.startswith((keys.LIMITS, keys.PERMITS))] == []


@pytest.mark.parametrize("way", ["submit", "commit"])
@virtual
async def test_of_submissions_that_race_only_the_last_is_left(world, way):
    people = [(await world.start(f"person {n}")).db for n in range(5)]
    jobs = [{"name": "job", "id": f"run {n}", "group": "pr", "supersede": True} for n in range(5)]
    world.bucket.inject("lost_reply", "PUT", "head", when=lambda _: world.bucket.count("PUT") % 2)
    calls = (
        db.jobs.submit(**job) if way == "submit" else db.commit(submit=[job])
        for db, job in zip(people, jobs, strict=True)
    )
    commits = [it.commit for it in await asyncio.gather(*calls)]
    [left] = await (await person(world)).jobs.list("pending")
    assert left.id == f"run {commits.index(max(commits))}"


@virtual
async def test_it_spares_what_it_waits_for_and_a_retried_job_is_in_its_group_again(world):
    db = await person(world)
    for id, after in ("old", []), ("build", []), ("test", ["build"]), ("report", ["test"]):
        await db.jobs.submit("job", id, after=after, group="pr", supersede=id != "old", delay=100)
    assert [job.id for job in await db.jobs.list("cancelled")] == ["old"]
    assert (await db.jobs.retry("old")).superseded_by is None
    await db.jobs.submit("job", "joins", group="pr")
    assert await db.jobs.list("cancelled") == []
    await db.jobs.submit("job", "new", group="pr", supersede=True)
    assert [job.id for job in await db.jobs.list("pending")] == ["new"]


@virtual
async def test_a_result_supersedes_its_own_group_but_not_itself(world, starts):
    async def plan(job):
        return {"submit": run("new")}

    db = await person(world)
    await db.commit(submit=[{"name": "other", "id": "old", "group": "pr-7"}, {"name": "plan", "group": "pr-7"}])
    assert (await db.work({"plan": plan} | starts.definition(), until_idle=True)).done == 5
    assert (await db.jobs.show("old")).state == "cancelled" and holds_left(db) == []


@virtual
async def test_a_failed_attempt_that_supersedes_its_own_group_is_retried_and_has_not_ended(world):
    async def plan(job):
        new = {"name": "other", "id": "new", "group": "pr-7", "supersede": True}
        return {"submit": [new], "fail": "not yet" if job.attempt == 1 else None}

    db = await person(world)
    await db.jobs.submit("plan", "plan", group="pr-7")
    await db.work({"plan": JobDefinition(function=plan, retries=1)}, until_idle=True)
    assert (await anext(await db.jobs.watch(after=0))).state == (await db.jobs.show("plan")).state == "done"


@virtual
async def test_a_refused_or_rewound_submission_leaves_the_group_in_order(world):
    db = await person(world)
    before = (await db.commit(put={"head": 1}, submit=run("old"))).commit
    with pytest.raises(Conflict):
        await db.commit(put={"head": 2}, expect={"head": 0}, submit=run("new"))
    for wrong in {"supersede": True}, {"group": ""}, {"group": "g", "supersede": "yes"}:
        with pytest.raises(InvalidInput):
            await db.jobs.submit("job", **wrong)
    assert await states(db, "old/") == {"pending"}
    await db.commit(put={"head": 2}, submit=run("new"))
    await db.rewind(before)
    assert await states(db, "old/") == await states(db, "new/") == {"cancelled"}
    assert [key for key in holds_left(db) if key.startswith(keys.GROUPS)] == []


@pytest.mark.parametrize("end", ["superseded", "deleted", "pruned"])
@virtual
async def test_a_lost_job_is_in_its_group_to_the_last(world, starts, end):
    db, jobs = await person(world), starts.definition(attempts=1, keep_days="1m")
    await db.jobs.submit("job", "old", {"seconds": 10}, group="pr")
    await start_runner(world, "cut off", jobs)
    await until(lambda: starts)
    world.bucket.inject("outage", client="cut off")
    await db.work(jobs, until_idle=True)
    assert (await db.jobs.show("old")).state == "lost" and holds_left(db)
    if end == "superseded":
        laptop = world.machine("laptop").new_node()
        await laptop.run(laptop.join(on_demand=True))
        await (await laptop.open()).jobs.submit("job", "new", group="pr", supersede=True)
    elif end == "deleted":
        await db.jobs.delete("old")
    else:
        await asyncio.sleep(200)
        await db.gc(by_dates=True)
    world.bucket.heal()
    await asyncio.sleep(100)
    assert not (await db.get("result/old")).version and holds_left(db) == []


@virtual
async def test_waiting_for_a_prefix_covers_jobs_that_come_meanwhile_and_an_outage(world, starts):
    async def plan(job):
        await asyncio.sleep(5)
        return {"submit": run("ci", 20, shards=20)}

    db = await person(world)
    assert await db.jobs.wait_many("ci/") == []
    await db.commit(submit=[{"name": "plan", "id": "ci/plan"}, {"name": "never", "id": "ci-other"}])
    began = true_time()
    assert [job.state for job in await db.jobs.wait_many("ci/", 3)] == ["pending"] and true_time() - began < 4
    waiting = asyncio.create_task(db.jobs.wait_many("ci/"))
    await start_runner(world, "runner", {"plan": plan} | starts.definition(), concurrency=10)
    await asyncio.sleep(35)
    world.bucket.inject("outage")
    await asyncio.sleep(100)
    world.bucket.heal()
    assert [job.state for job in await waiting] == ["done"] * 23
    with pytest.raises(InvalidInput):
        await db.jobs.wait_many("")


@virtual
async def test_a_jobs_commits_name_it(world):
    async def work(job):
        await job.put(f"{job.id}/lease", 1, message="mine")
        await db.put(f"{job.id}/plain", 1)
        return {"put": {f"{job.id}/result": 1}} | ({"message": "ok"} if job.id == "a" else {})

    db = await person(world)
    await db.commit(put={"person": 1}, submit=[{"name": "job", "id": id} for id in "ab"])
    await db.work({"job": JobDefinition(function=work)}, concurrency=2, until_idle=True)
    await checkout_of(db).sync()
    assert {it.changes[0].key: (it.job, it.message) async for it in db.log()} == {
        "person": (None, ""),
        "a/lease": ("a", "mine"),
        "b/lease": ("b", "mine"),
        "a/plain": ("a", ""),
        "b/plain": ("b", ""),
        "a/result": ("a", "ok"),
        "b/result": ("b", "job b: done"),
    }
