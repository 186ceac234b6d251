"""Open bugs in naming interrupted writes, and in dating a delay."""

import asyncio

import pytest
from open_bugs import expect, open_bug, within

from bucketlog import write_ids
from bucketlog_lab.simulation import true_time, virtual


@open_bug("dates-02")
@virtual
async def test_a_timeout_names_a_write_that_was_saved_under_two_gathers(world):
    db = (await world.start("a")).db
    with pytest.raises(TimeoutError) as timed_out:
        async with asyncio.timeout(5):
            await asyncio.gather(asyncio.gather(db.put("k", 1), db.put("l", 1)), asyncio.sleep(60))
    assert (await db.get("k")).value == 1
    expect(write_ids(timed_out.value), "it named no write")


@open_bug("dates-03")
@virtual
async def test_a_delay_that_is_submitted_while_the_buckets_date_is_behind_is_kept(world):
    async def note(job):
        starts.append(true_time())

    runner, starts = await world.start("runner"), []
    runner.spawn(runner.db.work({"note": note}))
    await (await world.start("user", follow=False)).db.close()
    await asyncio.sleep(5)
    user = world.machine("user").new_node()
    world.bucket.inject("wrong_date", client=user.name, seconds=-600)
    await (await user.open(follow=False)).jobs.submit("note", delay=540)
    expect(not await within(400, lambda: starts), "it started early")
