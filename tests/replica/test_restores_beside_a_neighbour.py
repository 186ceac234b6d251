"""A neighbour applies a reply from before a rollback while a process restores. Time here is virtual."""

import asyncio

import pytest
from support.stalled_restores import RESTORING, any_copy, stall_a_restore

from bucketlog import Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@any_copy
@virtual
async def test_whole_rounds_that_a_neighbour_shows_during_the_downloads_are_checked(joining):
    with World(tuning=RESTORING) as world:
        node, hold, show_lost = await stall_a_restore(world, joining)
        await show_lost()
        world.bucket.heal(hold)
        await asyncio.sleep(5)
        with pytest.raises(Diverged):
            await node.run(node.db.get("lost"))
