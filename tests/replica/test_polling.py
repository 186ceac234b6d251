"""The fleet keeps its own polling within a budget. Time here is virtual."""

import asyncio
from contextlib import suppress

import pytest

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

PACE_S = 0.3  # not read from `Tuning`, or a default that multiplied the bill would pass


async def requests_per_s(world, seconds, reading=()):
    before = world.bucket.count()
    for _ in range(seconds):
        await asyncio.sleep(1)
        for node in reading:
            await node.db.get("k")
    return (world.bucket.count() - before) / seconds


@virtual
async def test_litestream_idle_checkouts_fit_a_budget_that_falls_under_throttling():
    with World() as world:
        nodes = [await world.start(f"m{n}", max_staleness=None) for n in range(20)]
        assert 18 < await requests_per_s(world, 60, nodes) * PACE_S < 21.5
        throttle = world.bucket.inject("slow_down")
        await requests_per_s(world, 30, nodes)
        assert await requests_per_s(world, 60, nodes) < 4
        world.bucket.heal(throttle)
        assert max([await requests_per_s(world, 1, nodes) for _ in range(30)]) * PACE_S < 30
        assert await requests_per_s(world, 10, nodes) * PACE_S > 18
        await asyncio.sleep(61)
        assert await requests_per_s(world, 300) < 1.6


@virtual
async def test_an_idle_checkout_wakes_within_one_request():
    with World() as world:
        a, b = await world.start("a", follow=False), await world.start("b")
        await asyncio.sleep(100)
        polls = world.bucket.count(client="b")
        while world.bucket.count(client="b") == polls:
            await asyncio.sleep(0.1)
        await asyncio.sleep(6)
        await a.db.put("k", 1)
        assert (await b.db.get("k")).value == 1
        assert world.bucket.count(client="b") == polls + 2


@virtual
async def test_processes_that_share_a_checkout_share_its_polls():
    with World() as world:
        nodes = [await world.start("a") for _ in range(8)]
        assert await requests_per_s(world, 50, nodes) * PACE_S < 1.5


@virtual
async def test_a_lone_commit_takes_two_requests_and_a_spare():
    with World() as world:
        a = await world.start("a", follow=False)
        before = world.bucket.count()
        await a.db.put("k", 1)
        assert world.bucket.count() - before == 5  # a new process listens for the bell as it reads head
        await asyncio.sleep(10)
        await a.db.put("k", 2)
        await asyncio.sleep(10)
        assert world.bucket.count() - before == 9


@virtual
async def test_a_shorter_poll_interval_still_gives_way_under_throttling():
    with World() as world:
        node = await world.start("a", poll_interval=0.1, max_staleness=None)
        assert 9 < await requests_per_s(world, 20, [node]) < 11
        world.bucket.inject("slow_down")
        await requests_per_s(world, 20, [node])
        assert await requests_per_s(world, 20, [node]) < 2


@virtual
async def test_a_short_replay_does_not_wait_for_tidying():
    tuning = Tuning(seal_bytes=600, inline_min_bytes=300, inline_recent_s=0, tail_changes=100)
    with World(tuning=tuning) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await b.db.commit(put={f"k{n}": n for n in range(150)})
        for n in range(20):
            await a.db.put("k", n)
        b.env.offload_s, began = 1000, b.env.now()
        assert (await b.db.sync()).commit == 21
        assert b.env.now() - began < b.env.offload_s


@virtual
async def test_polls_quicken_for_a_peak_but_not_for_a_load_that_lasts():
    with World() as world:
        writer, follower = await world.start("writer", follow=False), await world.start("follower")
        follower.spawn(anext(follower.db.watch("never")))

        async def polls_per_pace(seconds):
            before, began = world.bucket.count("GET", "head", "follower"), follower.env.now()
            while follower.env.now() < began + seconds:
                await writer.db.put("k", 1)
                await asyncio.sleep(0.02)
            return (world.bucket.count("GET", "head", "follower") - before) / seconds * PACE_S

        await asyncio.sleep(5)
        assert await polls_per_pace(4) > 1.7
        await polls_per_pace(25)
        assert await polls_per_pace(20) < 1.15


@virtual
async def test_a_feed_that_is_read_under_short_timeouts_still_polls_at_its_interval():
    with World() as world:
        writer, reader = await world.start("writer"), await world.start("reader", follow=False, poll_interval=2)
        feed = reader.db.watch(after=(await reader.db.sync()).commit)

        async def changes_in(seconds):
            changes = []
            for _ in range(2 * seconds):
                with suppress(TimeoutError):
                    changes.append(await asyncio.wait_for(anext(feed), 0.5))
            return changes

        assert not await reader.run(changes_in(3))
        await writer.db.put("k", 1)
        before = world.bucket.count("GET", "head", "reader")
        assert len(await reader.run(changes_in(10))) == 1
        assert 4 <= world.bucket.count("GET", "head", "reader") - before <= 7


@virtual
async def test_a_small_fleet_polls_twice_as_often_while_several_are_writing():
    with World() as world:
        *writers, reader = [await world.start(name) for name in ("a", "b", "reader")]
        reader.spawn(anext(reader.db.watch("never")))

        async def polls_in_ten_seconds(writing):
            before = world.bucket.count("GET", "head", "reader")
            for _ in range(10):
                await asyncio.gather(asyncio.sleep(1), *(node.run(node.db.put("k", 1)) for node in writing))
            return world.bucket.count("GET", "head", "reader") - before

        await polls_in_ten_seconds(writers)
        assert await polls_in_ten_seconds(writers) == pytest.approx(20 / PACE_S, rel=0.1)
        await asyncio.sleep(6)
        assert await polls_in_ten_seconds([]) == pytest.approx(10 / PACE_S, rel=0.1)
