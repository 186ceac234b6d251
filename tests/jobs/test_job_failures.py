"""A failure ends only its own work: never a runner, or the jobs beside it. Times here are virtual."""

import asyncio
from contextlib import suppress
from decimal import Decimal

import pytest
from support.job_world import Starts, outcomes, start_runner, until

from bucketlog import Conflict, DiskError, JobDefinition, LeaseLost
from bucketlog.api.database import checkout_of
from bucketlog.errors import OutcomeUnknown
from bucketlog.jobs.ledger import holds, keys
from bucketlog.jobs.runner.board import Board
from bucketlog.jobs.runner.chores import Chores
from bucketlog.leases.watching.election import SweeperElection
from bucketlog.protocol import documents
from bucketlog_lab.simulation import true_time, virtual


async def director(world):
    return (await world.start("director", max_staleness=0)).db


@pytest.mark.parametrize("delay", [0, 2])
@virtual
async def test_a_limit_by_a_number_with_many_digits(world, starts, delay):
    db = await director(world)
    await db.apply(jobs := starts.definition(limit=1, limit_by="batch"))
    for id in "ab":
        await db.jobs.submit("job", id, {"batch": Decimal("1799243924.123456789"), "seconds": 20}, delay=delay)
    assert (await db.work(jobs, concurrency=2, until_idle=True)).done == 2
    assert starts[1][2] - starts[0][2] >= 20


@virtual
async def test_a_result_that_raises_fails_only_its_own_job(world, starts):
    async def plan(job):
        await asyncio.sleep(1)
        return {"submit": ({"name": "job", "args": row["id"]} for row in [{"id": 1}, {}])}

    db = await director(world)
    await db.commit(submit=[{"name": "plan", "id": "plan"}, {"name": "job", "id": "sound", "args": {"seconds": 9}}])
    await db.work({"plan": plan} | starts.definition(), concurrency=2, until_idle=True)
    [attempt] = (await db.jobs.show("plan")).attempts
    assert (attempt.outcome, attempt.error) == ("failed", "KeyError: 'id'")
    assert (starts.ids, outcomes(await db.jobs.show("sound"))) == (["sound"], ["done"])


@virtual
async def test_a_listener_that_raises_ends_nothing(world, starts, caplog):
    heard = []

    def listen(event):
        heard.append(event.kind)
        raise KeyError(event.id)

    db = await director(world)
    await db.commit(submit=[{"name": "job", "id": id} for id in "ab"])
    assert (await db.work(starts.definition(), until_idle=True, on_event=listen)).done == 2
    assert (starts.ids, heard) == (["a", "b"], ["started", "done"] * 2)
    assert "KeyError" in caplog.text


def fail_once(monkeypatch, owner, name, error):
    errors, sound = [error], getattr(owner, name)

    async def failing(self):
        if errors:
            raise errors.pop()
        return await sound(self)

    monkeypatch.setattr(owner, name, failing)
    return errors


@pytest.mark.parametrize("error", [TypeError("a bug"), OSError(24, "Too many open files")])
@virtual
async def test_a_chore_that_raises_is_tried_again_while_jobs_go_on(world, starts, monkeypatch, error):
    db, errors = await director(world), fail_once(monkeypatch, Chores, "undo_holds", error)
    await db.apply(jobs := starts.definition(limit=2))
    await db.commit(submit=[{"name": "job", "id": "long", "args": {"seconds": 60}}, {"name": "job", "delay": 5}])
    assert (await db.work(jobs, concurrency=2, until_idle=True)).done == 2
    assert (errors, len(starts)) == ([], 2)


@virtual
async def test_a_sweeper_that_raises_starts_again(world, starts, monkeypatch):
    db = await director(world)
    await db.jobs.submit("job", "one", {"seconds": 20})
    holder = await start_runner(world, "holder", starts.definition(), ttl=10)
    await until(lambda: starts)
    holder.pause()
    errors = fail_once(monkeypatch, SweeperElection, "check", TypeError("a bug"))
    await start_runner(world, "heir", starts.definition(), ttl=10)
    assert (outcomes(await db.jobs.wait("one", timeout=300)), errors) == (["lost", "done"], [])


@pytest.mark.parametrize("terms", [{"after": ["build"]}, {"delay": 5}])
@virtual
async def test_jobs_too_large_for_one_commit_are_released_in_several(world, starts, monkeypatch, terms):
    monkeypatch.setattr(documents, "MAX_COMMIT_BYTES", 100_000)
    monkeypatch.setattr(holds, "MOST_FURTHER_BYTES", 30_000, raising=False)
    db = await director(world)
    await db.apply(jobs := starts.definition(limit=100))
    await db.jobs.submit("job", "build")
    for _ in range(20):
        await db.jobs.submit("job", args={"padding": "x" * 10_000}, **terms)
    await asyncio.sleep(10)
    assert (await db.work(jobs, until_idle=True)).done == len(starts) == 21
    assert max([len(commit.system_changes) async for commit in db.log(system=True)]) < 40


@virtual
async def test_a_result_is_saved_although_the_runner_is_cancelled_meanwhile(world):
    async def job(_):
        asyncio.get_running_loop().call_later(1, holder.working.cancel)
        asyncio.get_running_loop().call_later(2, world.bucket.heal)
        world.bucket.inject("outage", client="holder")
        return {"add": {"total": 1}}

    db = await director(world)
    await db.jobs.submit("job", "one")
    holder = await start_runner(world, "holder", {"job": job})
    await until(holder.working.done)
    assert (outcomes(await db.jobs.show("one")), (await db.get("total")).value) == (["done"], 1)


@pytest.mark.parametrize("outage_s", [0, 45])
@pytest.mark.parametrize(("settings", "ids"), [({"retries": 1, "backoff": 0}, "a"), ({"limit": 1}, "ab")])
@virtual
async def test_code_that_cannot_be_stopped_is_joined_by_none_on_another_runner(world, settings, ids, outage_s):
    spans = []

    async def stubborn(job):
        spans.append(span := [true_time()])
        while len(spans[0]) == 1 and span is spans[0] and true_time() < span[0] + 150:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(1)
        span.append(true_time())

    db = await director(world)
    for name in "one", "other":
        await start_runner(world, name, {"job": JobDefinition(function=stubborn, timeout=2, **settings)}, ttl=10)
    await db.commit(submit=[{"name": "job", "id": id} for id in ids])
    await asyncio.sleep(20)
    fault = world.bucket.inject("outage")
    await asyncio.sleep(outage_s)
    world.bucket.heal(fault)
    await until(lambda: len(spans) == 2 and len(spans[0]) == 2, 300)
    assert spans[0][1] <= spans[1][0]
    assert outcomes(await db.jobs.show("a"))[0] == "timeout"


@pytest.mark.parametrize("method", [None, "PUT"])
@pytest.mark.parametrize("outage_s", [40, 70, 200])
@virtual
async def test_output_is_shared_once_an_outage_is_over(world, method, outage_s):
    async def fails(_):
        asyncio.get_running_loop().call_later(outage_s, world.bucket.heal)
        world.bucket.inject("internal", method)
        raise ValueError("the reason")

    db = await director(world)
    await db.jobs.submit("job", "one")
    await start_runner(world, "holder", {"job": JobDefinition(function=fails, share_output=True)})
    await asyncio.sleep(outage_s + 10)
    [attempt] = (await db.jobs.wait("one", timeout=120)).attempts
    assert attempt.is_output_shared and "the reason" in attempt.output


@virtual
async def test_a_job_ends_although_its_output_is_refused(world):
    async def fails(_):
        raise ValueError("the reason")

    db = await director(world)
    await db.jobs.submit("job", "one")
    world.bucket.inject("denied", "PUT", "output/")
    await start_runner(world, "holder", {"job": JobDefinition(function=fails, share_output=True)})
    [attempt] = (await db.jobs.wait("one", timeout=120)).attempts
    assert (attempt.outcome, attempt.is_output_shared) == ("failed", False)


@pytest.mark.parametrize(("one", "other"), [(1, True), ({"force": [0]}, {"force": [False]})])
@virtual
async def test_a_number_and_a_boolean_are_different_arguments(world, one, other):
    db = await director(world)
    await db.jobs.submit("job", "one", [one, {"a": 1, "b": 2}])
    assert not (await db.jobs.submit("job", "one", [one, {"b": 2.0, "a": 1}])).created
    with pytest.raises(Conflict, match="other arguments"):
        await db.jobs.submit("job", "one", [other, {"a": 1, "b": 2}])


@virtual
async def test_jobs_go_on_while_their_runner_cannot_open_a_file(world, starts, monkeypatch):
    def short_of_files(*_):
        raise OSError(24, "Too many open files")

    db = await director(world)
    await db.jobs.submit("job", "one", {"seconds": 30})
    holder = await start_runner(world, "holder", starts.definition())
    await until(lambda: starts)
    with monkeypatch.context() as patch:
        patch.setattr(Board, "catch_up", short_of_files)
        holder.control.drain()
        await until(holder.working.done)
    assert (await holder.working).done == len(starts) == 1


@pytest.mark.parametrize("has_heir", [False, True])
@virtual
async def test_a_runner_whose_disk_stays_full_does_not_keep_its_job(world, starts, monkeypatch, has_heir):
    def refuse(*_, **__):
        raise DiskError("The disk is full.")

    db = await director(world)
    await db.jobs.submit("job", "one", {"seconds": 10})
    holder = await start_runner(world, "holder", starts.definition(), ttl=10)
    await until(lambda: starts)
    await start_runner(world, "heir", starts.definition() if has_heir else {"other": starts.run}, ttl=10)
    with monkeypatch.context() as patch:
        patch.setattr(checkout_of(holder.db)._local, "append", refuse)
        await db.put("k", 1)
        await asyncio.sleep(120 + 10 * 10)  # since it has finished, it waits ten TTLs for its runner
        assert (await db.jobs.show("one")).state == ("done" if has_heir else "pending")
    assert outcomes(await db.jobs.wait("one", timeout=60)) == ["lost"] * has_heir + ["done"]
    assert (await db.get("total")).value == 1


@pytest.mark.parametrize("full_s", [2, 45])
@virtual
async def test_a_claim_that_lands_while_its_runners_disk_is_full_costs_no_attempt(world, starts, monkeypatch, full_s):
    def append_unless_full(frames, *more):
        if not full_until and any(keys.running_key("one") in frame.changes({}).keys for frame in frames):
            full_until.append(true_time() + full_s)
        if full_until and true_time() < full_until[0]:
            raise DiskError("The disk is full.")
        return append(frames, *more)

    db, full_until = await director(world), []
    runner = await start_runner(world, "runner", starts.definition(attempts=1))
    await start_runner(world, "watcher", {"other": starts.run})
    append = checkout_of(runner.db)._local.append
    monkeypatch.setattr(checkout_of(runner.db)._local, "append", append_unless_full)
    await asyncio.sleep(20)
    world.bucket.inject("lost_reply", "PUT", "head", client="runner")
    await db.jobs.submit("job", "one")
    assert outcomes(await db.jobs.wait("one", timeout=300)) == ["done"] and full_until


def failing_after(trouble, starts):
    async def fails(job):
        starts.append(job.generation)
        trouble()
        raise ValueError("the reason")

    return {"job": JobDefinition(function=fails, share_output=True)}


@pytest.mark.parametrize("outage_s", [40, 50, 70])
@virtual
async def test_a_job_that_ends_in_an_outage_is_kept_while_its_output_is_held_up(world, outage_s):
    def hold_up_output_alone():
        world.bucket.heal()
        world.bucket.inject("internal", "PUT", "output/")

    def begin_outage():
        if len(starts) == 1:
            world.bucket.inject("internal")
            asyncio.get_running_loop().call_later(outage_s, hold_up_output_alone)

    db, starts = await director(world), []
    for name in "one", "other":
        await start_runner(world, name, failing_after(begin_outage, starts), ttl=10)
    with suppress(OutcomeUnknown):  # the job may begin the outage before its submitter has heard
        await db.jobs.submit("job", "one")
    await asyncio.sleep(outage_s + 10)
    assert (outcomes(await db.jobs.wait("one", timeout=300)), len(starts)) == (["failed"], 1)


@pytest.mark.parametrize("how", ["stopped", "cancelled"])
@virtual
async def test_a_runner_that_must_end_saves_the_verdict_before_the_output(world, how):
    db, starts = await director(world), []
    await db.jobs.submit("job", "one")
    jobs = failing_after(lambda: world.bucket.inject("internal", "PUT", "output/"), starts)
    holder = await start_runner(world, "holder", jobs)
    await until(lambda: starts)
    await asyncio.sleep(2)
    holder.control.stop() if how == "stopped" else holder.working.cancel()
    await asyncio.wait([holder.working])
    assert outcomes(await db.jobs.show("one")) == ["failed"]


async def retry_beside_a_straggler(world, is_cancelled=False):
    """Gives a database, the first attempt's runner, and the attempts' spans. The first one's code runs for 200 s."""
    spans = []

    async def stubborn(job):
        spans.append(span := [true_time()])
        while job.attempt == 1 and true_time() < span[0] + 200:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(1)
        span.append(true_time())

    db, jobs = await director(world), {"job": JobDefinition(function=stubborn, timeout=None if is_cancelled else 2)}
    holder = await start_runner(world, "holder", jobs, ttl=10)
    await db.jobs.submit("job", "x")
    await until(lambda: spans)
    await start_runner(world, "other", jobs | {"quick": Starts().run}, ttl=10)
    if is_cancelled:
        await db.jobs.cancel("x")
    await asyncio.sleep(15)
    assert outcomes(await db.jobs.show("x")) == ["cancelled" if is_cancelled else "timeout"]
    await db.jobs.retry("x")
    return db, holder, spans


@pytest.mark.parametrize(("is_cancelled", "outage_s"), [(False, 0), (True, 0), (False, 60)])
@virtual
async def test_a_job_that_is_retried_by_hand_waits_for_its_code_that_runs_on(world, is_cancelled, outage_s):
    db, _, spans = await retry_beside_a_straggler(world, is_cancelled)
    await db.jobs.submit("quick", "behind")
    assert (await db.jobs.wait("behind", 10)).state == "done"
    fault = world.bucket.inject("outage")
    await asyncio.sleep(outage_s)
    world.bucket.heal(fault)
    assert (await db.jobs.wait("x", 300)).state == "done"
    assert spans[0][1] <= spans[1][0] < spans[0][1] + 10
    assert await db.leases() == []


@pytest.mark.parametrize("ending", ["crash", "close", "break"])
@virtual
async def test_a_retried_job_waits_no_longer_once_that_code_is_given_up(world, ending):
    db, holder, spans = await retry_beside_a_straggler(world)
    [mark] = await db.leases()
    if ending == "break":
        await db.break_lease(mark.name)
    elif ending == "crash":
        holder.crash()
    else:
        holder.control.drain()
        await holder.working
        await holder.run(holder.db.close())
    await until(lambda: len(spans) == 2, 5 if ending == "close" else 20)
    await asyncio.sleep(200)


@virtual
async def test_a_retried_job_waits_for_code_that_outlives_its_call_of_work(world):
    db, holder, spans = await retry_beside_a_straggler(world)
    holder.control.drain()
    await asyncio.wait_for(holder.working, 5)
    assert (await db.jobs.wait("x", 300)).state == "done"
    assert spans[0][1] <= spans[1][0] < spans[0][1] + 10
    assert await db.leases() == []


@pytest.mark.parametrize("later_s", [0, 100])
@virtual
async def test_a_runner_whose_disk_is_full_stops_only_the_job_that_is_cancelled(world, later_s):
    running = set()

    async def job(job):
        running.add(job.id)
        try:
            await asyncio.sleep(3600)
        finally:
            running.remove(job.id)

    db, runner = await director(world), await start_runner(world, "runner", {"job": job}, ttl=5, concurrency=2)
    await db.commit(submit=[{"name": "job", "id": id} for id in "xy"])
    await until(lambda: len(running) == 2)
    await start_runner(world, "other", {"other": job}, ttl=5)
    runner.machine.set_free_bytes(0)
    await db.put("large", world.bucket.random.randbytes(100_000).hex())
    await asyncio.sleep(later_s)
    await db.jobs.cancel("x")
    await until(lambda: running == {"y"}, 10)
    await asyncio.sleep(60)
    assert [outcomes(await db.jobs.show(id)) for id in "xy"] == [["lost"], ["running"]]
    assert (await db.jobs.retry("x")).state == "pending"


@virtual
async def test_cancelled_code_that_runs_on_keeps_its_turn_after_its_lease_has_lapsed(world):
    spans, refusals = [], []

    async def stubborn(job):
        spans.append(span := [true_time()])
        while job.id == "x" and true_time() < span[0] + 200:
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(1)
        try:
            await holder.db.put(job.id, 1)
        except LeaseLost:
            refusals.append(job.id)
        span.append(true_time())

    db, jobs = await director(world), {"job": JobDefinition(function=stubborn, limit=1)}
    holder = await start_runner(world, "holder", jobs, ttl=10, concurrency=2)
    await db.commit(submit=[{"name": "job", "id": id} for id in "xy"])
    await until(lambda: spans)
    await db.jobs.cancel("x")
    await asyncio.sleep(15)
    fault = world.bucket.inject("outage")
    await asyncio.sleep(30)
    world.bucket.heal(fault)
    assert (await db.jobs.wait("y", 300)).state == "done"
    assert spans[0][-1] > spans[0][0] and spans[0][-1] <= spans[1][0]
    assert (refusals, outcomes(await db.jobs.show("x"))) == (["x"], ["cancelled"])
