"""Writes that wait where bucketlog does not look."""

import asyncio

import pytest
from open_bugs import expect, open_bug

from bucketlog import write_ids
from bucketlog_lab.simulation import virtual


@open_bug("reef-05")
@virtual
async def test_a_shielded_write_under_an_interrupted_gather_is_named(world):
    db = (await world.start("a")).db
    with pytest.raises(TimeoutError) as ended:
        async with asyncio.timeout(10):
            await asyncio.gather(asyncio.shield(db.add("n")), asyncio.sleep(60))
    assert (await db.get("n")).value == 1
    expect(write_ids(ended.value), "the saved write was not named")
