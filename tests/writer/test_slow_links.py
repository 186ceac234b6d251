"""Writers whose own round takes longer than the log counts as busy."""

import asyncio

import pytest
from support.lagging_writers import longest_wait_of_ten_writers

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_far_writer_that_keeps_winning_lets_the_others_through():
    async def write(node):
        for _ in range(20):
            await node.db.commit(add={"n": 1})
            order.append(node.name)

    with World() as world:
        world.bucket.profile, world.bucket.is_behind_proxy, order = "s3", True, []
        names = [f"far{n}" for n in range(4)]
        world.bucket.distances_s |= dict.fromkeys(names, 1.2)
        nodes = [await world.start(name, timeout=600) for name in names]
        await asyncio.gather(*(node.spawn(write(node)) for node in nodes))
        assert set(order[:20]) == set(names)


@pytest.mark.parametrize("readers_wait", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_writers_on_slow_links_keep_their_bound_in_a_store_that_waits(seed, readers_wait):
    assert longest_wait_of_ten_writers(seed, 1.2, readers_wait) < 3 + 12 * 1.26
