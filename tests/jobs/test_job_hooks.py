"""`on_failure` is submitted once, in the commit that ends its job; and `watch` gives each end. Times are virtual."""

import asyncio

import pytest
from support.job_world import outcomes, start_runner, until

from bucketlog import HistoryGone, InvalidInput, JobDefinition, LineageChanged
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import keys, ledger
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import virtual


class Pipeline:
    """Jobs that sleep for their `seconds`, and then fail unless they are `sound`."""

    def __init__(self, **settings):
        self.started, self.heard = [], []
        self.jobs = {
            "job": JobDefinition(function=self.job, on_failure="notify", **settings),
            "notify": JobDefinition(function=self.notify, on_failure="notify", limit=1),
        }

    async def job(self, job):
        self.started.append(job.id)
        await asyncio.sleep((args := job.args or {}).get("seconds", 0))
        return {"put": {job.id: job.attempt}} | ({} if args.get("sound") else {"fail": "3 tests failed"})

    async def notify(self, job):
        self.heard.append(job.args)
        raise OSError("A hook's own failure has no hook.")

    async def applied(self, world):
        db = (await world.start("ann", max_staleness=0)).db
        await db.apply(self.jobs)
        return db


@virtual
async def test_it_follows_the_last_retry_in_the_same_commit_and_again_after_a_retry_by_hand(world):
    db = await (pipeline := Pipeline(retries=2, backoff=0)).applied(world)
    await db.commit(
        submit=[
            {"name": "job", "id": "a", "args": {"n": 1}},
            {"name": "job", "id": "skipped", "after": ["a"]},
            {"name": "job", "id": "sound", "args": {"sound": True}},
            {"name": "job", "id": "cancelled"},
        ]
    )
    await db.jobs.cancel("cancelled")
    await db.work({"job": pipeline.jobs["job"]}, until_idle=True)
    [hook] = await db.jobs.list(name="notify")
    assert (hook.is_hook, hook.commit) == (True, (await db.jobs.show("a")).commit)
    await db.jobs.retry("a")
    await db.work(pipeline.jobs, until_idle=True)
    about = {"id": "a", "name": "job", "args": {"n": 1}, "state": "failed", "error": "3 tests failed"}
    assert pipeline.heard == [about | {"submitter": "ann"}] * 2 and len(await db.jobs.list(name="notify")) == 2


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "unsent"])
@virtual
async def test_it_comes_once_through_doubtful_writes_and_an_outage(world, fault):
    db = await (pipeline := Pipeline(timeout=30)).applied(world)
    await db.commit(submit=[{"name": "job", "id": f"{n:02}", "args": {"seconds": 4 * n}} for n in range(10)])
    for name in "xy":
        await start_runner(world, name, pipeline.jobs, concurrency=5)
    await until(lambda: len(pipeline.started) == 10)
    world.bucket.inject(fault, "PUT", "head", when=lambda _: world.bucket.count("PUT") % 2)
    await asyncio.sleep(15)
    world.bucket.inject("outage")
    await asyncio.sleep(100)
    world.bucket.heal()
    await asyncio.sleep(200)
    assert sorted(it["id"] for it in pipeline.heard) == sorted(pipeline.started) == [f"{n:02}" for n in range(10)]


@virtual
async def test_a_throw_away_runner_announces_the_jobs_of_one_that_was_killed(world):
    db = await (pipeline := Pipeline(attempts=1)).applied(world)
    await db.commit(submit=[{"name": "job", "id": id, "args": {"seconds": 999}} for id in "abc"])
    killed = await start_runner(world, "killed", pipeline.jobs, concurrency=3)
    await until(lambda: len(pipeline.started) == 3)
    killed.crash()
    await asyncio.sleep(100)
    for number in range(4):
        node = world.machine(f"brief {number}").new_node()
        await node.run(node.join(on_demand=True))
        await node.run((await node.run(node.open())).work(pipeline.jobs, max_jobs=1, idle_timeout=5))
        await node.run(node.db.close())
    assert sorted((it["id"], it["state"]) for it in pipeline.heard) == [(id, "lost") for id in "abc"]


@virtual
async def test_a_lost_job_that_was_announced_does_not_come_back(world):
    db = await (pipeline := Pipeline(attempts=1)).applied(world)
    await db.jobs.submit("job", "a", {"seconds": 10})
    await start_runner(world, "cut off", pipeline.jobs)
    await until(lambda: pipeline.started)
    world.bucket.inject("outage", client="cut off")
    await start_runner(world, "other", pipeline.jobs)
    await until(lambda: pipeline.heard, 600)
    world.bucket.heal()
    await asyncio.sleep(200)
    assert (outcomes(await db.jobs.show("a")), len(pipeline.heard)) == (["lost"], 1)


@pytest.mark.parametrize("settler", ["a runner", "a retry"])
@virtual
async def test_a_loss_that_nobody_has_stored_is_announced_by_whoever_does(world, settler):
    db = await (pipeline := Pipeline(attempts=1)).applied(world)
    await db.commit(submit=[{"name": "job", "id": id, "args": {"seconds": 999}} for id in "ab"])
    runner = await start_runner(world, "killed", pipeline.jobs, concurrency=2)
    await until(lambda: len(pipeline.started) == 2)
    runner.crash()
    await checkout_of(db).commit(Request(ledger.writes_of(dict.fromkeys(map(keys.grant_key, "ab")))))
    if settler == "a retry":
        await db.jobs.retry_many("lost")
    await db.work({"notify": pipeline.jobs["notify"]}, idle_timeout=10)
    assert sorted(it["id"] for it in pipeline.heard) == ["a", "b"]


@virtual
async def test_it_outlasts_a_rewind_of_the_failures_records_and_the_erasure_of_its_job(world):
    db = await (pipeline := Pipeline()).applied(world)
    before = (await db.jobs.submit("job", "a", {"large": "x" * 99_950})).commit
    await db.work({"job": pipeline.jobs["job"]}, until_idle=True)
    await db.rewind(before)
    assert await db.jobs.delete("a")
    await db.work(pipeline.jobs, until_idle=True)
    assert [(it["id"], it["args"], it["args_left_out"]) for it in pipeline.heard] == [("a", None, True)]


@virtual
async def test_only_apply_sets_or_removes_it(world, caplog):
    db, pipeline = (await world.start("ann", max_staleness=0)).db, Pipeline()
    await db.jobs.submit("job", "a")
    await db.work(pipeline.jobs, until_idle=True)
    assert "`on_failure` for 'job', 'notify' differs" in caplog.text and pipeline.heard == []
    assert ("job", "on_failure", "added") in [(it.name, it.setting, it.action) for it in await db.apply(pipeline.jobs)]
    old_branch = pipeline.jobs | {"job": JobDefinition(function=pipeline.job)}
    with pytest.raises(InvalidInput, match="remove the on_failure of 'job'"):
        await db.apply(old_branch)
    await db.jobs.retry("a")
    await db.work(old_branch, until_idle=True)
    await db.apply(old_branch, allow_removal=True)
    await db.jobs.retry("a")
    await db.work(pipeline.jobs, until_idle=True)
    assert len(pipeline.heard) == 1


async def taken(feed):
    """All that it gives before it falls quiet."""
    events = []
    try:
        while True:
            events.append(await asyncio.wait_for(anext(feed), 20))
    except TimeoutError:
        await feed.aclose()
        return events


@virtual
async def test_a_watch_gives_each_end_once_and_resumes_after_any_commit(world):
    db = await (pipeline := Pipeline(retries=1, backoff=0, attempts=1)).applied(world)
    jobs, first = {"job": JobDefinition(function=pipeline.job, retries=1, backoff=0, attempts=1)}, db.position.commit
    await db.apply(jobs, allow_removal=True)
    laptop = world.machine("laptop").new_node()
    await laptop.run(laptop.join(on_demand=True))
    live = await (await laptop.open()).jobs.watch()
    args = {"ci/done": {"sound": True}, "ci/failed": {}, "stopped": {"seconds": 999}, "ci/lost": {"seconds": 999}}
    await db.commit(submit=[{"name": "job", "id": id, "args": it} for id, it in args.items()])
    await db.jobs.submit("other", "ci/skipped", after=["ci/failed"])
    runner = await start_runner(world, "killed", jobs, concurrency=4)
    await asyncio.sleep(10)
    await db.jobs.cancel("stopped")
    await asyncio.sleep(10)
    runner.crash()
    await db.work(jobs, until_idle=True)
    await db.jobs.submit("other", "late", after=["ci/lost"])  # which writes that one's record again
    await db.jobs.delete("ci/done")
    ends = await taken(live)
    assert sorted((job.id, job.state) for job in ends) == [
        ("ci/done", "done"),
        ("ci/failed", "failed"),
        ("ci/lost", "lost"),
        ("ci/skipped", "cancelled"),
        ("late", "cancelled"),
        ("stopped", "cancelled"),
    ]
    for after in first, *(job.commit for job in ends):
        assert await taken(db.jobs.watch(after=after)) == [job for job in ends if job.commit > after]
    chosen = await taken(db.jobs.watch("lost,cancelled", "job", id_prefix="ci/", after=first))
    assert [job.id for job in chosen] == ["ci/lost"]


@virtual
async def test_a_watch_tells_of_a_rewind_and_never_skips_history_that_is_gone(world):
    db = (await world.start("ann", max_staleness=0)).db
    feed, before = await db.jobs.watch(), (await db.put("key", 1)).commit
    await db.commit(put={"key": 2}, submit=[{"name": "job", "id": "a"}])
    await db.rewind(before)
    assert [type(event) for event in await taken(feed)] == [LineageChanged]
    await db.snapshot()
    await db.gc(keep_history=0)
    with pytest.raises(HistoryGone):
        await anext(db.jobs.watch(after=before))
    for wrong in "running", "", [], 5:
        with pytest.raises(InvalidInput):
            db.jobs.watch(wrong)
