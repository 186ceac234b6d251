"""In a backlog of brief jobs, each completion carries the next claim. Times here are virtual."""

import asyncio
import gc

import pytest
from support.job_world import Starts, outcomes, start_runner, until

from bucketlog.jobs.ledger import keys
from bucketlog.jobs.runner.attempt import LiveAttempt
from bucketlog.protocol.records import prefix_end
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def backlog(count, seconds=lambda n: 0):
    return [{"name": "job", "id": str(n), "args": {"seconds": seconds(n)}} for n in range(count)]


async def slots_in_line(db):
    await db.sync()
    return [key for key, _, _ in db._checkout.local.view().scan(keys.IDLE, prefix_end(keys.IDLE))]


async def require_done_once(db, starts, count):
    jobs = [await db.jobs.wait(str(n)) for n in range(count)]
    assert [outcomes(job) for job in jobs] == [["done"]] * count
    assert len(starts) == (await db.get("total")).value == count


@pytest.mark.parametrize(("runners", "concurrency"), [(1, 1), (8, 1), (3, 4)])
@virtual
async def test_a_brief_job_costs_one_commit(world, starts, runners, concurrency):
    db = (await world.start("director")).db
    for number in range(runners):
        await start_runner(world, f"r{number}", starts.definition(), concurrency=concurrency)
    await asyncio.sleep(10)
    first = (await db.commit(submit=backlog(200))).commit
    await require_done_once(db, starts, 200)
    assert (await db.sync()).commit - first <= 200 + 4 * runners * concurrency


@virtual
async def test_a_backlog_is_sorted_once_it_is_over():
    with World(tuning=Tuning(tail_changes=6000)) as world:
        laptop, starts = await world.start("laptop"), Starts()
        await laptop.db.commit(submit=backlog(3000))
        await asyncio.sleep(1)
        await start_runner(world, "runner", starts.definition(), concurrency=100)
        await until(lambda: len(starts) > 1000)
        assert not laptop.db._checkout.local.view().tables.runs
        await require_done_once(laptop.db, starts, 3000)
        await until(lambda: laptop.db._checkout.local.view().tables.runs)


@virtual
async def test_one_slow_job_does_not_double_the_commits_of_the_rest(world, starts):
    db = (await world.start("director")).db
    await start_runner(world, "runner", starts.definition(), concurrency=10)
    await asyncio.sleep(10)
    first = (await db.commit(submit=backlog(300, lambda n: 2 if n == 30 else 0.2))).commit
    await require_done_once(db, starts, 300)
    assert (await db.sync()).commit - first <= 350


@virtual
async def test_one_slot_ends_each_job_before_it_starts_the_next_in_order(world, starts):
    db, events = (await world.start("a")).db, []
    await db.commit(submit=backlog(6))
    await db.work(starts.definition(), until_idle=True, on_event=events.append)
    assert [(event.id, event.kind) for event in events] == [(str(n), k) for n in range(6) for k in ("started", "done")]
    assert await slots_in_line(db) == []


@pytest.mark.parametrize("runner_is_first", [True, False])
@virtual
async def test_the_jobs_of_a_large_submission_start_in_its_order(world, starts, runner_is_first):
    db, jobs = (await world.start("a")).db, backlog(1200)[::-1]
    if not runner_is_first:
        await db.commit(submit=jobs)
    await start_runner(world, "runner", starts.definition())
    await asyncio.sleep(10)
    await db.commit(submit=jobs)
    await until(lambda: len(starts) >= 20)
    assert starts.ids[:20] == [job["id"] for job in jobs[:20]]


@virtual
async def test_a_slot_does_not_keep_the_attempts_that_it_has_ended(world, starts):
    db = (await world.start("a")).db
    await db.commit(submit=backlog(60, lambda n: 0.1))
    await start_runner(world, "forgetful", starts.definition())
    await until(lambda: len(starts) >= 50)
    gc.collect()
    kept = [each for each in gc.get_objects() if type(each) is LiveAttempt]
    assert 1 <= sum(attempt._runner.name.startswith("forgetful/") for attempt in kept) <= 3


@virtual
async def test_a_job_that_turns_out_long_does_not_hold_up_the_one_behind_it(world, starts):
    db = (await world.start("director")).db
    for name in "ab":
        await start_runner(world, name, starts.definition())
    await asyncio.sleep(10)
    await db.commit(submit=backlog(100, lambda n: 600 if n == 10 else 0.2))
    await until(lambda: len(starts) == 100)
    assert all(abs(int(id) - place) <= 6 for place, id in enumerate(starts.ids))


@virtual
async def test_jobs_that_turn_out_long_do_not_starve_those_behind_them(world, starts):
    db = (await world.start("director")).db
    for number in range(6):
        await start_runner(world, f"r{number}", starts.definition(), concurrency=5)
    await asyncio.sleep(10)
    await db.commit(submit=backlog(1200, lambda n: 20 if n % 10 == 9 else 0.2))
    await until(lambda: len(starts) == 1200, 600)
    at = {int(id): time for id, _, time in starts}
    assert max(at[n] - min(at[later] for later in range(n, 1200)) for n in at) < 5


@virtual
async def test_a_slot_whose_job_turned_out_long_leaves_the_line(world, starts):
    db = (await world.start("director")).db
    await db.commit(submit=backlog(9, lambda n: 600 if n == 3 else 0))
    await start_runner(world, "a", starts.definition())
    await until(lambda: "3" in starts.ids)
    assert await slots_in_line(db)
    await asyncio.sleep(15)
    assert await slots_in_line(db) == []


@pytest.mark.parametrize("how", ["cancel", "retry later"])
@virtual
async def test_a_completion_is_saved_though_its_next_job_has_gone(world, starts, how):
    db, other = (await world.start("a")).db, (await world.start("b")).db

    async def run(job):
        if job.id == "3":  # unheard of by its runner until the completion is refused
            await other.jobs.cancel("4")
            if how != "cancel":
                await other.jobs.retry("4")
        return await starts.run(job)

    await db.commit(submit=backlog(8))
    await db.work({"job": run}, until_idle=True)
    assert starts.ids == list("0123567" if how == "cancel" else "01235674")
    assert (await db.get("total")).value == len(starts)


@virtual
async def test_a_refused_result_fails_its_own_job_only(world, starts):
    async def run(job):
        return await starts.run(job) | ({"expect": {"absent": 1}} if job.id == "3" else {})

    db = (await world.start("a")).db
    await db.commit(submit=backlog(8))
    report = await db.work({"job": run}, until_idle=True)
    assert (report.done, report.failed, starts.ids) == (7, 1, list("01234567"))


@pytest.mark.parametrize("kind", ["lost_reply", "applied_500", "resent", "hang_reply", "late_write"])
@virtual
async def test_an_unanswered_commit_ends_one_job_and_starts_the_next_once(world, starts, kind):
    db = (await world.start("a")).db
    await db.commit(submit=backlog(8))
    world.bucket.inject(kind, "PUT", seconds=1)
    await db.work(starts.definition(), until_idle=True)
    await require_done_once(db, starts, 8)


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_an_outage_longer_than_the_leases_repeats_nothing(starts, seed):
    with World(seed) as world:
        db = (await world.start("director")).db
        await db.commit(submit=backlog(80))
        for number in range(3):
            await start_runner(world, f"r{number}", starts.definition(attempts=1), ttl=5)
        await until(lambda: len(starts) >= 20)
        await asyncio.sleep(seed * 0.03)
        world.bucket.inject("lost_reply" if seed % 2 else "outage")
        await asyncio.sleep(100)
        world.bucket.heal()
        await require_done_once(db, starts, 80)


@pytest.mark.parametrize("ending", ["drain", "stop", "cancel"])
@pytest.mark.parametrize("after_s", [0.02, 0.06, 0.1, 0.14])
@virtual
async def test_a_runner_that_ends_leaves_no_trace_on_the_jobs_that_it_did_not_start(world, starts, ending, after_s):
    db = (await world.start("director")).db
    await db.commit(submit=backlog(30))
    runner = await start_runner(world, "first", starts.definition())
    await until(lambda: len(starts) >= 5)
    await asyncio.sleep(after_s)
    {"drain": runner.control.drain, "stop": runner.control.stop, "cancel": runner.working.cancel}[ending]()
    await asyncio.wait([runner.working])
    await asyncio.sleep(1)
    assert await slots_in_line(db) == []
    assert [job.id for job in await db.jobs.list() if job.attempts and job.id not in starts.ids] == []
