"""A move that seemed dead may open its place while a recovery is reading there."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import NEW, open_places, recover_to, start_at

from bucketlog import Conflict
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_recovery_does_not_chase_the_writers_of_a_place_that_has_opened():
    async def keep_writing():
        while True:
            await writer.db.add("count")
            await asyncio.sleep(0.5)

    with World() as world:
        mover, rescuer = await idle(world, "mover", "rescuer")
        await mover.db.put("key", 1)
        new = world.bucket.place(NEW)
        opening = new.inject("hold", "PUT", "head", client="mover", when=lambda _: not open_places(world))
        moving = mover.spawn(mover.db.move(NEW))
        await opening.reached()
        reading = new.inject("hold", "LIST", "lineages/", client="rescuer", when=lambda key: key == "lineages/")
        recovering = asyncio.ensure_future(recover_to(rescuer, NEW, timeout=300))
        await reading.reached()
        new.heal(opening)
        await moving
        writer = await start_at(world, "writer", NEW)
        writer.spawn(keep_writing())
        world.bucket.distances_s["rescuer"] = 0.2  # so that there are new rounds at each of its looks
        new.heal(reading)
        with pytest.raises(Conflict, match="takes writes again"):
            await asyncio.wait_for(recovering, 120)
        assert open_places(world) == [NEW]
