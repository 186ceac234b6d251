"""A backup that wakes after its target has gone live leaves the store there as it is."""

import asyncio

import pytest
from places import NEW, contents
from test_left_out import idle
from upkeep_helpers import ON_REQUEST

from bucketlog import JoinRefused
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def erase(db):
    await db.snapshot()
    await db.gc(keep_history=0)


@virtual
async def test_it_puts_back_no_erased_value_and_no_older_trail():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await a.db.put("x", 1)
        await erase(a.db)
        await a.db.put("leaked", "secret")
        await a.db.snapshot()
        upload = world.bucket.inject("hold", "PUT", names.LINEAGES, client="a")
        backup = a.spawn(a.db.backup(NEW))
        await upload.reached()
        a.pause()
        world.bucket.heal(upload)
        await b.db.move(NEW)
        await b.db.delete("leaked")
        await erase(b.db)
        await asyncio.sleep(1)
        before = contents(world.bucket.place(NEW))
        a.resume()
        with pytest.raises(JoinRefused):
            await backup
        assert contents(world.bucket.place(NEW)) == before
