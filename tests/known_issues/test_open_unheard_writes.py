"""Writes that wait where bucketlog does not look."""

import asyncio

import pytest
from open_bugs import expect, open_bug

from bucketlog import write_ids
from bucketlog_lab.simulation import virtual


@open_bug("reef-05")
@virtual
async def test_a_shielded_write_that_is_under_way_is_named(world):
    db = (await world.start("a")).db
    world.bucket.inject("unsent", "PUT")
    with pytest.raises(TimeoutError) as ended:
        async with asyncio.timeout(3):
            await asyncio.shield(adding := asyncio.create_task(db.add("n")))
    ids = write_ids(ended.value)
    world.bucket.heal()
    assert await adding
    expect(ids, "the write was not named, and was then saved")


@open_bug("isle-03")
@virtual
async def test_a_write_whose_task_ended_before_its_gather_began_is_named(world):
    db = (await world.start("a")).db
    with pytest.raises(TimeoutError) as ended:
        async with asyncio.timeout(10):
            adding = asyncio.create_task(db.add("n"))
            await asyncio.sleep(5)
            await asyncio.gather(adding, asyncio.sleep(60))
    assert adding.result()
    expect(write_ids(ended.value), "the saved write was not named")
