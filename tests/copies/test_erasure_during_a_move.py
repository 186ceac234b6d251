"""What is erased while a move is copying does not stay at the new place."""

import asyncio

import pytest
from maintenance.test_erasure import SECRET
from places import start_at
from test_erasure_after_recovery import erase, holding
from test_left_out import idle
from upkeep_helpers import records, until

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

NEW = "s3://virtual/new"


@pytest.mark.parametrize("is_resumed", [False, True])
@virtual
async def test_the_new_place_drops_what_was_erased_after_it_was_copied(is_resumed):
    with World() as world:
        a, mover = await idle(world, "a", "mover")
        await a.db.put("token", SECRET)
        await a.db.put("kept", 1)
        await a.db.snapshot()
        place = world.bucket.place(NEW)
        held = world.bucket.inject("hold", "LIST", "inbox/", count=1, when=lambda _: bool(holding(place)))
        moving = mover.spawn(mover.db.move(NEW))
        await held.reached()
        await a.run(erase(a.db))
        expected = await records(a.db)
        held.release()
        if is_resumed:
            world.bucket.on_write = lambda key, _: key == "head" and mover.crash()
            await until(lambda: mover.crashed)
            await asyncio.sleep(1)
            world.bucket.on_write, moving = None, a.spawn(a.db.move(NEW))
        await moving
        assert not holding(place)
        joined = (await start_at(world, "c", NEW)).db
        assert await records(joined) == expected
        await joined.verify(bucket=True)
