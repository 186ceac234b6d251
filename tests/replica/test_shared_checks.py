"""A round is confirmed once for each machine, and no throttled check is answered with more requests."""

import asyncio
from collections import Counter

import pytest
from replica.neighbours import neighbours
from support.counted_reads import is_spare

from bucketlog.protocol import names
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


async def posting_neighbours(world, count):
    world.bucket.profile = "s3"
    combiner, nodes = await neighbours(world, count, timeout=10)
    world.bucket.distances_s |= {node.name: 0.05 for node in nodes}
    for _ in range(3):
        await put_together([combiner, *nodes])
    await asyncio.sleep(1)
    return combiner, nodes


def put_together(nodes):
    return asyncio.gather(*(node.spawn(node.db.put(node.name, 1)) for node in nodes), return_exceptions=True)


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_machines_writers_read_the_anchor_once_for_a_round(seed):
    with World(seed) as world:
        _, nodes = await posting_neighbours(world, 10)
        began = true_time()
        rounds = []
        world.bucket.on_write = lambda key, _: key == names.HEAD and rounds.append(key)
        for _ in range(10):
            assert all(saved.commit for saved in await put_together(nodes))
        reads = [r for r in world.bucket.requests if r.time > began and r.key == names.ANCHOR and r.client != "writer"]
        assert len(reads) <= 2 * len(rounds)  # a round's maker may be one of them


@virtual
async def test_no_neighbour_calls_a_round_saved_that_has_no_spare():
    with World() as world:
        _, nodes = await posting_neighbours(world, 5)
        world.bucket.inject("internal", "PUT", when=is_spare)
        assert all(isinstance(ending, Exception) for ending in await put_together(nodes))


@virtual
async def test_a_neighbour_whose_check_hangs_holds_up_no_other():
    with World() as world:
        _, nodes = await posting_neighbours(world, 5)
        held = world.bucket.inject("hold", "GET", names.ANCHOR, client=nodes[0].name)
        for _ in range(50):
            nodes[0].spawn(nodes[0].db.put("held", 1))
            began = true_time()
            assert all(saved.commit for saved in await put_together(nodes[1:]))
            assert true_time() - began < 1.5
            if held.fired:
                return
        pytest.fail("that neighbour made no check")


@pytest.mark.parametrize("is_refused", [is_spare, names.ANCHOR.__eq__], ids=["spare", "anchor"])
@virtual
async def test_a_throttled_check_lists_and_stores_nothing(is_refused):
    with World() as world:
        first, second = await world.start("first", follow=False), await world.start("second", follow=False)
        await first.db.put("k", 1)
        began = true_time()
        throttling = world.bucket.inject("slow_down", "GET", client="second", count=3, when=is_refused)
        await second.db.put("k", 2)
        requests = Counter(r.method for r in world.bucket.requests if r.time > began and r.key.startswith("lineages/"))
        assert (throttling.fired, requests["LIST"], requests["PUT"]) == (3, 0, 1)
