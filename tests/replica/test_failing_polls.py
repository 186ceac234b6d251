"""Polls give way to an overload, but hardly to scattered failures or a short outage. Time here is virtual."""

import asyncio

import pytest

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

PACE_S = Tuning().quickest_poll_s


async def followers(world, count):
    writer, nodes = await world.start("writer", follow=False), []
    for number in range(count):
        world.machine(f"m{number}").with_cache()
        nodes.append(node := await world.start(f"m{number}"))
        node.spawn(anext(node.db.watch("never")))
    await asyncio.sleep(3)
    return writer, nodes


async def time_to_show(commit, nodes):
    began = true_time()
    while any(node.db.position.commit < commit for node in nodes):
        await asyncio.sleep(0.05)
    return true_time() - began


def over_a_limit(per_s):
    busy_until = 0.0

    def is_refused(key):
        nonlocal busy_until
        if busy_until > true_time() + 0.25:
            return True
        busy_until = max(busy_until, true_time()) + 1 / per_s
        return False

    return is_refused


@virtual
async def test_commits_show_promptly_while_a_fifth_of_polls_are_throttled():
    with World() as world:
        writer, nodes = await followers(world, 8)
        world.bucket.inject("slow_down", "GET", "head", probability=0.2)
        await asyncio.sleep(20)
        lags_s = []
        for number in range(400):  # with fewer, chance decides the 99th percentile
            commit = (await writer.db.put("k", number)).commit
            lags_s += await asyncio.gather(*(time_to_show(commit, [node]) for node in nodes))
        assert sorted(lags_s)[len(lags_s) * 99 // 100] < 1.25


@pytest.mark.parametrize("fault", ["slow_down", "denied", "outage"])
@virtual
async def test_news_comes_within_a_second_of_the_end_of_each_short_fault(fault):
    with World() as world:
        writer, nodes = await followers(world, 8)
        for number in range(3):
            faults = [world.bucket.inject(fault, client=node.name) for node in nodes]
            commit = (await writer.db.put("k", number)).commit
            reading = nodes[0].spawn(nodes[0].db.sync())
            await asyncio.sleep(6)
            world.bucket.heal(*faults)
            healed_at = true_time()
            assert await time_to_show(commit, nodes) < 1
            assert (await reading).commit == commit and true_time() - healed_at < 1
            await asyncio.sleep(10)


@pytest.mark.parametrize("times_over", [2, 6])
@virtual
async def test_a_fleet_that_is_over_the_buckets_limit_sheds_most_of_the_excess(times_over):
    with World() as world:
        _, nodes = await followers(world, 24)
        limit = len(nodes) / PACE_S / times_over
        throttle = world.bucket.inject("slow_down", "GET", "head", when=over_a_limit(limit))
        await asyncio.sleep(30)
        refused = throttle.fired
        await asyncio.sleep(30)
        print("REFUSED", times_over, (throttle.fired - refused) / 30 / limit)
        assert (throttle.fired - refused) / 30 < (times_over - 1) * limit / 3
