"""A call that finds nothing to do still comes after its checkout's earlier writes, even those that ended unknown."""

import asyncio

import pytest

from bucketlog import OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def delete_if_there(tx):
    if tx.get("k").exists:
        tx.delete("k")


async def nothing(db):
    pass


async def key_exists(db):
    return (await db.get("k")).exists


async def is_paused(db):
    return [queue.name for queue in await db.queues.list() if queue.is_paused]


async def job_state(db):
    return (job := await db.jobs.show("j")) and job.state


def submit(db):
    return db.jobs.submit("job", "j")


async def submit_and_cancel(db):
    await submit(db)
    await db.jobs.cancel("j")


async def put_twice(db):
    await db.put("k", 1)
    await db.put("k", 2)


# What is there, the write that ends unknown, the call after it, and what that call has an opinion on.
STORIES = {
    "transact": (nothing, lambda db: db.put("k", 1), lambda db: db.transact(delete_if_there), key_exists),
    "resume": (nothing, lambda db: db.queues.pause("q"), lambda db: db.queues.resume("q"), is_paused),
    "pause": (
        lambda db: db.queues.pause("q"),
        lambda db: db.queues.resume("q"),
        lambda db: db.queues.pause("q"),
        is_paused,
    ),
    "cancel": (nothing, submit, lambda db: db.jobs.cancel("j"), job_state),
    "cancel_many": (nothing, submit, lambda db: db.jobs.cancel_many(name="job"), job_state),
    "submit": (submit, lambda db: db.jobs.cancel("j"), submit, job_state),
    "retry": (submit, lambda db: db.jobs.cancel("j"), lambda db: db.jobs.retry("j"), job_state),
    "cancel after retry": (
        submit_and_cancel,
        lambda db: db.jobs.retry("j"),
        lambda db: db.jobs.cancel("j"),
        job_state,
    ),
    "revert": (put_twice, lambda db: db.delete("k"), lambda db: db.revert(1, skip_changed=True), key_exists),
}


async def left_in_doubt(world, prepare, write):
    """A new process in a checkout whose last write is still on its way, and the fault that holds that write."""
    first = await world.start("a", follow=False, timeout=5)
    await prepare(first.db)
    held = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
    writing = first.spawn(write(first.db))
    await held.reached()
    world.bucket.inject("outage", client="a")
    with pytest.raises(OutcomeUnknown):
        await writing
    first.crash()
    return await world.start("a", follow=False, timeout=5), held


@pytest.mark.parametrize("story", STORIES)
@virtual
async def test_an_abandoned_write_cannot_land_after_a_call_that_found_nothing_to_do(story):
    prepare, write, call, look = STORIES[story]
    with World() as world:
        a, held = await left_in_doubt(world, prepare, write)
        b = await world.start("b", max_staleness=0)
        await a.run(call(a.db))
        answered = await look(b.db)
        held.release()
        await asyncio.sleep(5)
        assert await look(b.db) == answered


@virtual
async def test_a_call_that_cannot_settle_a_doubt_gives_no_answer():
    with World() as world:
        a, _ = await left_in_doubt(world, nothing, lambda db: db.queues.pause("q"))
        world.bucket.inject("internal", "PUT")
        with pytest.raises(Unavailable):
            await a.run(a.db.queues.resume("q"))


@virtual
async def test_a_dry_run_cancels_nothing():
    with World() as world:
        a, held = await left_in_doubt(world, submit, lambda db: db.put("k", 1))
        await a.run(a.db.jobs.cancel_many(name="job", dry_run=True))
        await a.run(a.db.revert(1, dry_run=True))
        held.release()
        await asyncio.sleep(10)
        assert await key_exists(a.db)
