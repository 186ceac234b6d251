"""Commits that submit ids which are pending. Times here are virtual."""

import asyncio

import pytest
from support.job_world import start_runner, until

from bucketlog import Conflict
from bucketlog_lab.simulation import true_time, virtual


def backlog(count):
    return [{"name": "job", "id": str(number), "args": {"seconds": 0.2 + number % 7 / 20}} for number in range(count)]


async def transact(db, jobs):
    def submit(tx):
        tx.put("input", 2)
        for job in jobs:
            tx.submit(**job)

    await db.transact(submit)


async def commit(db, jobs):
    await db.commit(put={"input": 2}, submit=jobs)


@pytest.mark.parametrize("save", [transact, commit])
@pytest.mark.parametrize("count", [20, 1000])
@virtual
async def test_busy_runners_do_not_starve_a_commit_that_submits_their_backlog_again(world, starts, save, count):
    db = (await world.start("director")).db
    for name in "abc":
        await start_runner(world, name, starts.definition(), concurrency=1)
    await db.commit(submit=backlog(count))
    await until(lambda: len(starts) > 3)
    world.bucket.inject("slow_reply", client="director", seconds=0.3)
    began_at = true_time()
    await save(db, backlog(count))
    assert true_time() - began_at < 20
    assert len(set(starts.ids)) == len(starts)


@pytest.mark.parametrize("follow", [True, False])
@virtual
async def test_a_slow_transaction_does_not_run_again_because_a_job_that_it_submits_has_ended(world, starts, follow):
    db, runs = (await world.start("director", follow=follow)).db, []
    jobs = [{"name": "job", "id": str(number), "args": {"seconds": 5}} for number in range(20)]
    await db.commit(submit=jobs)
    await start_runner(world, "runner", starts.definition(), concurrency=1)

    async def submit(tx):
        runs.append(await asyncio.sleep(11))
        tx.put("input", 2)
        for job in jobs:
            tx.submit(**job)

    await db.transact(submit)
    assert len(runs) == 1 and len(starts) > 1


@virtual
async def test_transactions_that_number_their_jobs_from_a_counter_take_turns(world):
    async def order(db, seconds):
        async def submit(tx):
            number = tx.add("counter", 1)
            await asyncio.sleep(seconds)
            tx.submit("ship", f"order-{number}", {"seconds": seconds})

        await db.transact(submit)

    async def keep_ordering(db):
        while True:
            await order(db, 0)
            await asyncio.sleep(0.1)

    slow = await world.start("slow")
    for rival in [await world.start(name) for name in "ab"]:
        rival.spawn(keep_ordering(rival.db))
    began_at = true_time()
    for _ in range(3):
        await order(slow.db, 0.5)
    assert true_time() - began_at < 20


@virtual
async def test_a_transaction_submits_a_pending_job_anew_if_that_is_deleted_first(world):
    db, other = (await world.start("a")).db, (await world.start("b")).db
    await db.jobs.submit("job", "reindex")
    held = world.bucket.inject("hold", "PUT", "head", client="a", count=1)

    def submit(tx):
        tx.put("input", 2)
        tx.submit("job", "reindex")

    saving = asyncio.create_task(db.transact(submit))
    await held.reached()
    await other.jobs.cancel("reindex")
    await other.jobs.delete("reindex")
    held.release()
    await saving
    assert await db.jobs.show("reindex")


@pytest.mark.parametrize("keys", [1, 3000])
@virtual
async def test_a_commit_conflicts_if_another_job_has_taken_its_pending_id(world, keys):
    db, other = (await world.start("a")).db, (await world.start("b")).db
    await db.jobs.submit("job", "reindex")
    held = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
    put = {f"input/{n}": n for n in range(keys)}
    saving = asyncio.create_task(db.commit(put=put, submit=[{"name": "job", "id": "reindex"}]))
    await held.reached()
    await other.jobs.cancel("reindex")
    await other.jobs.delete("reindex")
    await other.jobs.submit("job", "reindex", args={"other": True})
    held.release()
    with pytest.raises(Conflict, match="other arguments"):
        await saving
    assert not (await db.get("input/0")).exists
