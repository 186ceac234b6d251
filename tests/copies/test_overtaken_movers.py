"""A run of a move whose checkout follows the store to the place that another run has opened."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import HOME, NEW, open_places

from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@virtual
async def test_a_move_back_that_was_overtaken_before_it_copied_leaves_the_store_healthy(world):
    slow, quick = await idle(world, "slow", "quick")
    await quick.db.put("before", 1)
    await quick.run(quick.db.move(NEW))
    last_check = world.bucket.inject("hold", "DELETE", names.PROBES, client=slow.name)
    overtaken = asyncio.ensure_future(slow.run(slow.db.move(HOME)))
    await last_check.reached()
    await quick.run(quick.db.move(HOME))
    world.bucket.heal()
    await overtaken
    assert open_places(world) == [HOME]
    await quick.db.put("after", 2)
    await slow.db.sync()
    assert [(await slow.db.get(key)).value for key in ("before", "after")] == [1, 2]
