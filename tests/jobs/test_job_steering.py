"""One checkout's files do not steer the fleet: only `apply` starts a schedule, loosens a limit or moves a queue."""

import asyncio

import pytest
from support.job_world import apply_and_start, start_runner, until

from bucketlog import InvalidInput, Limit
from bucketlog.api.database import checkout_of
from bucketlog.jobs.ledger import holds, keys, ledger, routes
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import true_time, virtual


def rows(changes):
    return [(change.name, change.setting, change.action) for change in changes]


async def stored_limit(db):
    return await checkout_of(db).read(lambda view: holds.limit_of(view, "job"), 0)


@virtual
async def test_a_branchs_runner_starts_no_schedule(world, starts, caplog):
    await start_runner(world, "production", starts.definition())
    branch = (await world.start("branch")).db
    await branch.work(starts.definition(schedule="* * * * *", args={"from": "branch"}), queues=["x"], until_idle=True)
    await asyncio.sleep(200)
    assert (starts, await branch.schedules.list()) == ([], [])
    assert "schedule for 'job' differs from the store's" in caplog.text


@pytest.mark.parametrize("settings", [{"limit": 4}, {"limit": "none"}, {}, {"limit": 1, "limit_by": "seconds"}])
@virtual
async def test_a_branchs_runner_loosens_no_limit(world, starts, caplog, settings):
    production = await start_runner(world, "production", starts.definition(limit=1), concurrency=4)
    await asyncio.sleep(2)
    await (await world.start("branch")).db.work(starts.definition(**settings), queues=["x"], until_idle=True)
    await production.db.commit(submit=[{"name": "job", "args": {"seconds": 100 + n}} for n in range(3)])
    await asyncio.sleep(60)
    assert len(starts) == 1
    assert "limit for 'job' differs from the store's" in caplog.text


@pytest.mark.parametrize(
    ("stored", "own", "result"),
    [
        ((4, None), (1, None), (1, None)),
        ((4, "site"), (1, "site"), (1, "site")),
        ((4, "site"), (4, None), (4, None)),
        ((4, None), (1, "site"), (4, None)),
        ((4, "site"), (1, "team"), (4, "site")),
        ((1, "site"), (2, None), (1, "site")),
    ],
)
@virtual
async def test_a_runner_changes_a_limit_only_to_one_that_allows_nothing_new(world, starts, stored, own, result):
    db = (await world.start("a")).db
    await db.apply(starts.definition(limit=stored[0], limit_by=stored[1], priority=3))
    await db.work(starts.definition(limit=own[0], limit_by=own[1]), until_idle=True)
    assert await stored_limit(db) == holds.Limit(*result, 3)


@virtual
async def test_apply_loosens_a_limit_under_a_runner_whose_file_is_tighter(world, starts):
    runner = await start_runner(world, "a", starts.definition(limit=1), concurrency=4)
    await asyncio.sleep(2)
    await runner.db.commit(submit=[{"name": "job", "args": {"seconds": 1000}}] * 4)
    await (await world.start("engineer")).db.apply(starts.definition(limit=3), allow_removal=True)
    await asyncio.sleep(60)
    assert len(starts) == 3


@pytest.mark.parametrize("is_from_format_1", [False, True])
@virtual
async def test_a_branch_that_names_no_queue_does_not_run_a_paused_queues_job(world, starts, caplog, is_from_format_1):
    db = (await world.start("user")).db
    production = await start_runner(world, "production", starts.definition(queue="prod"), queues=["prod"])
    await asyncio.sleep(2)
    await db.queues.pause("prod")
    if is_from_format_1:
        await checkout_of(db).commit(Request(ledger.writes_of({routes.route_key("job"): None})))
    await db.jobs.submit("job", "a")
    await start_runner(world, "branch", starts.definition())
    await asyncio.sleep(30)
    assert (starts, (await db.jobs.show("a")).reason) == ([], "The queue 'prod' is paused.")
    assert "queue for 'job' differs from the store's" in caplog.text
    await db.queues.resume("prod")
    assert (await db.jobs.wait("a")).attempts[0].runner.startswith(production.name)


@virtual
async def test_a_runner_that_names_no_queue_and_would_not_take_the_jobs_decides_nothing(world, starts):
    db = (await world.start("branch")).db
    await db.work(starts.definition(), queues=["x"], until_idle=True)
    await db.jobs.submit("job", "a")
    assert (await db.work(starts.definition(queue="prod"), queues=["prod"], until_idle=True)).done == 1


@virtual
async def test_apply_moves_waiting_jobs_to_another_queue_even_past_a_runner_that_has_not_heard(world, starts):
    db = (await world.start("user")).db
    await apply_and_start(world, "old", starts.definition())
    await start_runner(world, "new", starts.definition(), queues=["gpu"])
    await db.jobs.submit("job", "a", delay=10)
    await asyncio.sleep(9.5)
    assert rows(await db.apply(starts.definition(queue="gpu"))) == [("job", "queue", "changed")]
    assert (await db.jobs.wait("a")).attempts[0].runner.startswith("new")


@virtual
async def test_a_runner_puts_back_a_limit_and_a_queue_that_a_recovery_lost(world, starts):
    runner = await start_runner(world, "a", starts.definition(limit=1), concurrency=2)
    await asyncio.sleep(2)
    lost = dict.fromkeys([routes.route_key("job"), keys.limit_key("job")])
    await checkout_of(runner.db).commit(Request(ledger.writes_of(lost)))
    await runner.db.commit(submit=[{"name": "job", "args": {"seconds": 100}}] * 2)
    await asyncio.sleep(30)
    assert len(starts) == 1


@virtual
async def test_apply_is_one_commit_and_keeps_what_the_file_does_not_define(world, starts):
    db, plain = (await world.start("engineer")).db, starts.definition()["job"]
    full = starts.definition(schedule="@daily", limit=2, queue="ci")["job"]
    settings = "schedule", "limit", "queue"

    def each(name, action):
        return [(name, setting, action) for setting in settings]

    jobs = {"a": full, "b": full, "c": plain}
    assert rows(await db.apply(jobs, dry_run=True)) == each("a", "added") + each("b", "added")
    assert (await db.sync()).commit == 0
    await db.apply(jobs)
    assert rows(await db.apply({"a": full})) == each("a", "unchanged") + each("b", "kept")
    assert (await db.sync()).commit == 1
    changes = await db.apply({"a": plain}, prune=True, allow_removal=True)
    assert rows(changes) == [*each("a", "removed")[:2], ("a", "queue", "changed"), *each("b", "removed")]
    assert [(change.before, change.after) for change in changes[1:3]] == [(Limit(2), None), ("ci", "default")]
    assert await db.apply({"a": plain}) == []


@pytest.mark.parametrize(("queue", "waits"), [("default", False), ("other", True)])
@virtual
async def test_until_idle_waits_only_for_running_jobs_of_its_own_queues(world, starts, queue, waits):
    runner = await start_runner(world, "busy", starts.definition(), queues=[queue])
    await runner.db.jobs.submit("job", "long", {"seconds": 500}, queue=None if queue == "default" else queue)
    await until(lambda: starts)
    await (await world.start("a")).db.work(starts.definition(), queues=["other"], until_idle=True)
    assert (true_time() > 500) == waits


@pytest.mark.parametrize("seconds", [0, 5])
@pytest.mark.parametrize(("max_jobs", "concurrency"), [(1, 1), (2, 4), (7, 1), (7, 3)])
@virtual
async def test_a_runner_claims_max_jobs_and_leaves_when_they_have_ended(world, starts, max_jobs, concurrency, seconds):
    db = (await world.start("a")).db
    await db.commit(submit=[{"name": "job", "args": {"seconds": seconds}}] * 20)
    report = await db.work(starts.definition(), max_jobs=max_jobs, concurrency=concurrency)
    assert report.done == len(starts) == max_jobs
    assert sorted(job.state for job in await db.jobs.list()) == ["done"] * max_jobs + ["pending"] * (20 - max_jobs)
    assert await db.runners.list() == []


@virtual
async def test_a_runner_at_max_jobs_leaves_the_line_and_takes_no_next_step(world, starts):
    runner = await start_runner(world, "a", starts.definition(), max_jobs=2, concurrency=2)
    jobs = [{"name": "job", "id": "long", "args": {"seconds": 100}}, {"name": "job", "id": "short"}]
    await runner.db.commit(submit=[*jobs, {"name": "job", "id": "next", "after": ["short"]}])
    await asyncio.sleep(20)
    assert not list(checkout_of(runner.db).local.view().scan(keys.IDLE, keys.IDLE + b"\xff"))
    assert ((await runner.working).done, sorted(starts.ids)) == (2, ["long", "short"])
    with pytest.raises(InvalidInput, match="max_jobs"):
        await runner.db.work(starts.definition(), max_jobs=0)


@virtual
async def test_every_call_shows_a_job_in_the_queue_that_its_definition_gives_it(world, starts):
    db = (await world.start("a")).db
    assert (await db.jobs.submit("job", "early")).queue is None
    await db.apply(starts.definition(queue="gpu"))
    assert (await db.jobs.submit("job", "own", queue="cpu")).queue == "cpu"
    jobs = [await db.jobs.submit("job", "one"), await db.jobs.submit("job", "one"), await db.jobs.show("early")]
    jobs += [await db.jobs.cancel("one"), await db.jobs.retry("one"), await db.jobs.wait("one", 0)]
    jobs += [*await db.jobs.cancel_many(id_prefix="one"), *await db.jobs.retry_many("cancelled")]
    await db.work(starts.definition(queue="gpu"), queues=["gpu"], until_idle=True)
    jobs += await db.jobs.list("done")
    assert [job.queue for job in jobs] == ["gpu"] * 10


@virtual
async def test_a_job_is_shown_with_the_queue_and_priority_that_it_ran_with(world, starts):
    runner = await apply_and_start(world, "a", starts.definition(queue="gpu", priority=5), queues=["gpu"])
    db = (await world.start("b", max_staleness=0)).db
    await db.jobs.submit("job", "one", {"seconds": 30})
    await until(lambda: starts)
    await db.apply(starts.definition(queue="cpu"))
    running, done = await db.jobs.show("one"), await db.jobs.wait("one")
    runner.control.drain()
    assert (running.state, done.state) == ("running", "done")
    assert {(it.queue, it.priority) for it in (running, done, *done.attempts)} == {("gpu", 5)}


NEWER = {"schedule": "@yearly", "overlap": "skip", "limit": 2, "queue": "ci"}


@pytest.mark.parametrize(
    ("older", "is_removal"),
    [
        ({"schedule": None, "overlap": "allow"}, True),
        ({"overlap": "allow"}, True),
        ({"limit": "none"}, True),
        ({"limit": 3}, True),
        ({"limit_by": "seconds"}, True),
        ({"queue": "default"}, True),
        ({"schedule": "@daily", "limit": 1, "queue": "other"}, False),
    ],
)
@virtual
async def test_apply_removes_or_loosens_only_if_that_is_allowed(world, starts, older, is_removal):
    db = (await world.start("a")).db
    await db.apply(starts.definition(**NEWER))
    before, definitions = db.position.commit, starts.definition(**NEWER | older)
    planned = rows(await db.apply(definitions, dry_run=True))
    if is_removal:
        with pytest.raises(InvalidInput, match="allow_removal"):
            await db.apply(definitions, allow_expiry=True)
        assert (await db.sync()).commit == before
    assert rows(await db.apply(definitions, allow_removal=is_removal)) == planned
