"""Open bugs in following who awaits a write."""

import asyncio
import cProfile

from open_bugs import expect, open_bug
from writer.test_unheard_writes import awaiting, later, timed_out

from bucketlog import write_ids
from bucketlog_lab.simulation import virtual


@open_bug("reef-05")
@virtual
async def test_a_write_that_began_before_its_shielded_gather_is_named(world):
    db = (await world.start("a")).db
    world.bucket.inject("unsent", "PUT")
    adding = asyncio.create_task(db.add("n"))
    await asyncio.sleep(1)
    ids = write_ids(await timed_out(asyncio.shield(asyncio.gather(adding))))
    world.bucket.heal()
    assert await adding
    expect(ids, "the write was not named, and was then saved")


@open_bug("oxbow-01")
@virtual
async def test_a_write_that_was_awaited_after_it_ended_is_not_named_by_a_later_gather(world):
    db = (await world.start("a")).db
    adding = asyncio.create_task(db.add("n"))
    await asyncio.sleep(5)
    assert await adding
    expect(not write_ids(await timed_out(asyncio.gather(adding, asyncio.sleep(60)))), "it was named")


@open_bug("oxbow-03")
@virtual
async def test_a_write_takes_no_step_for_each_task_that_awaits_its_own(world):
    async def write():
        with cProfile.Profile() as profile:
            await db.add("n")
        calls.append(sum(entry.callcount for entry in profile.getstats()))

    db, calls = (await world.start("a")).db, []
    for waiters in 1, 2000:
        writing = asyncio.create_task(later(write))
        await asyncio.gather(*(awaiting(lambda task=writing: task) for _ in range(waiters)))
    expect(calls[1] < calls[0] + 2000, f"its function calls went from {calls[0]} to {calls[1]}")
