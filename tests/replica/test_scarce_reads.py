"""A fleet whose polls take most of the bucket's reads answers no trouble with more of them. Time here is virtual."""

import asyncio
from contextlib import suppress
from itertools import pairwise
from math import inf
from random import Random
from statistics import mean, median
from unittest import mock

import pytest
from support.counted_reads import counted_as_large, times_of
from support.narrow_stores import TEAMS
from support.waiting import until_async

from bucketlog import Error
from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.replica.reader import HeadRequests
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World
from bucketlog_lab.virtual_fleet import READS_PER_S, VirtualFleet


def usual_gaps_s(fleet, begins, ends):
    """Between each laptop's polls. A rate would also count the looks of whichever few happened to write."""
    times = {}
    for sent in fleet.bucket.requests:
        if sent.key == "head" and sent.client.startswith(("office", "far")) and begins <= sent.time < ends:
            times.setdefault(sent.client, []).append(sent.time)
    return {name: median([b - a for a, b in pairwise(each)] or [inf]) for name, each in times.items()}


@virtual
async def test_ten_thousand_checkouts_stay_under_the_read_limit_and_give_way_in_trouble():
    with VirtualFleet(share=0.005) as fleet:
        await fleet.start()
        calm = await times_of(asyncio.sleep(12))
        await asyncio.sleep(2)
        storm = await times_of(fleet.storm(), asyncio.sleep(10))
        fleet.bucket.taken_per_s = 2000
        await asyncio.sleep(12)
        throttled = await times_of(asyncio.sleep(12))
        fleet.bucket.taken_per_s = 0
        await asyncio.sleep(10)
        after = await times_of(asyncio.sleep(6))
        usual_s, after_s = usual_gaps_s(fleet, *calm), usual_gaps_s(fleet, *after)
        assert mean(min(1, gap_s / after_s.get(name, inf)) for name, gap_s in usual_s.items()) > 0.9
        calm, storm, throttled = (fleet.spell(*times) for times in (calm, storm, throttled))
        assert calm.refused_share < 0.01 and max(calm.visible_p99_s.values()) < 2.5
        assert calm.reads_per_s.total() < 0.9 * READS_PER_S
        # With so few machines a p99 is the unluckiest's, and each of the sweepers next in line counts 200 times.
        assert max(storm.visible_p99_s.values()) < 6 and max(throttled.visible_p99_s.values()) < 15
        assert throttled.reads_per_s.total() < 1.15 * calm.reads_per_s.total()
        assert max(each.reads_per_s["leases"] for each in (calm, storm, throttled)) < 900


@virtual
async def test_a_writer_hears_its_verdict_promptly_after_the_log_has_been_quiet():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes = [await counted_as_large(world), await world.start("other")]
        for _ in range(5):
            await asyncio.gather(*(node.run(node.db.put("k", 1)) for node in nodes))
        await asyncio.sleep(6)
        [poster] = [node for node in nodes if not checkout_of(node.db).health.has_role]
        began, ended = await times_of(poster.run(poster.db.put("k", 2)))
        assert ended - began < 0.7


@virtual
async def test_a_throttled_read_of_the_index_does_not_ask_for_more():
    with World() as world:
        owner = await counted_as_large(world, follow=False)
        world.bucket.inject("slow_down", "GET", "head", count=3)
        assert (await owner.run(checkout_of(owner.db).head(only_index=True))).frames == []


async def follow(node):
    async for _ in node.db.follow():
        pass


async def busy_large_store(world, followers, distance_s=0.0):
    """Three writers keep a combiner at work, and the log grows by about 20 kB a second."""
    writers, random = [await counted_as_large(world), await world.start("w1"), await world.start("w2")], Random(0)

    async def write(node):
        while True:
            await node.db.put(node.name, random.randbytes(2500).hex())

    nodes = []
    for number in range(followers):
        world.bucket.distances_s[f"f{number}"] = distance_s
        nodes.append(node := await world.start(f"f{number}"))
        node.spawn(follow(node))
    for node in writers:
        node.spawn(write(node))
    await asyncio.sleep(10)
    return nodes


def header(world):
    return HeadBytes(world.bucket.read("head")).header


def polls(world, node, since):
    return [it.time for it in world.bucket.requests if (it.client, it.key) == (node.name, "head") and it.time >= since]


@virtual
async def test_the_whole_fleet_slows_by_what_its_combiner_is_refused_and_soon_regains_its_pace():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        [node] = await busy_large_store(world, 1)
        pace_s, fault = header(world).pace_ms / 1000, world.bucket.inject("slow_down", "GET", "inbox", probability=0.3)
        await asyncio.sleep(15)
        since, _ = await times_of(asyncio.sleep(15))
        times = polls(world, node, since)
        assert 1.3 * pace_s < median(b - a for a, b in pairwise(times)) < 2 * pace_s and len(times) < 15 / pace_s
        world.bucket.heal(fault)
        await asyncio.sleep(10)
        since, _ = await times_of(asyncio.sleep(10))
        assert max(b - a for a, b in pairwise(polls(world, node, since))) < 1.05 * pace_s


@virtual
async def test_a_machine_that_was_unlucky_tries_again_at_once_and_then_keeps_the_fleets_pace():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        [node] = await busy_large_store(world, 1)
        since, pace_s = true_time(), header(world).pace_ms / 1000
        for _ in range(6):
            world.bucket.inject("slow_down", "GET", "head", client=node.name, count=3)
            await asyncio.sleep(2 * pace_s)
        times = polls(world, node, since)
        assert times[3] - times[0] < 0.4 and max(b - a for a, b in pairwise(times)) < 1.05 * pace_s


@pytest.mark.parametrize("distance_s", [0.0, 0.2])
@virtual
async def test_a_move_of_the_origin_costs_few_machines_a_request(distance_s):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes, origins = await busy_large_store(world, 8, distance_s), set()
        since = true_time()
        while len(origins) < 4:
            origins.add(header(world).origins)
            await asyncio.sleep(1)
        await asyncio.sleep(2)
        repeats = sum(b - a < 0.6 for node in nodes for a, b in pairwise(polls(world, node, since)))
        assert repeats < 16  # with looks at the index. Three moves that took each by surprise would add 24


@virtual
async def test_the_attachment_that_a_poll_needs_does_not_give_way():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        [node], publisher = await busy_large_store(world, 1), await world.start("publisher")
        world.bucket.inject("slow_down", "GET", "lineages", client=node.name, count=4)
        saved = await publisher.run(publisher.db.put("batch", Random(0).randbytes(100_000).hex()))
        await asyncio.sleep(2.5)
        assert node.db.position.commit >= saved.commit and world.bucket.count("GET", "lineages", node.name) >= 5


@virtual
async def test_a_process_that_cannot_use_its_neighbours_news_does_not_leave_its_tries_to_them():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        await busy_large_store(world, 0)
        host = world.machine("host").with_cache()
        nodes = [machine.new_node() for machine in (host, world.machine("guest").beside(host))]
        for node in nodes:
            await node.run(node.join())
            await node.run(node.open())
            node.spawn(follow(node))
        await asyncio.sleep(5)
        (late := nodes[1]).pause()
        await asyncio.sleep(30)
        fault = world.bucket.inject("slow_down", "GET", "head", client=late.name)
        late.resume()
        since, _ = await times_of(asyncio.sleep(12))
        times = [since, *polls(world, late, since), true_time()]
        assert max(b - a for a, b in pairwise(times)) < 1.5 * header(world).pace_ms / 1000
        world.bucket.heal(fault)
        commit = header(world).position.commit
        await asyncio.sleep(5)
        assert late.db.position.commit >= commit


@virtual
async def test_a_refused_read_of_all_of_head_does_not_repeat_the_polls_that_led_to_it():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        await busy_large_store(world, 0)
        node = await world.start("late", follow=False)
        await node.run(node.db.sync())
        await asyncio.sleep(70)
        poller, counts = checkout_of(node.db)._poller, []
        with mock.patch.object(HeadRequests, "whole", refusing(HeadRequests.whole, world, node)):
            for _ in range(3):
                since = true_time()
                assert not await node.run(poller.poll())
                counts.append(len(polls(world, node, since)))
        assert counts[0] > 1 and counts[1:] == [1, 1]
        assert await node.run(poller.poll())


def refusing(whole, world, node, skip=0):
    async def refused(requests, *arguments):
        world.bucket.inject("slow_down", "GET", "head", client=node.name, count=1, skip=skip)
        return await whole(requests, *arguments)

    return refused


async def far_behind_grown_sections(world, busy_s, was_refused=False):
    """A far checkout that last polled just before the sections grew over its offset."""
    owner = await counted_as_large(world)
    (config := world.folder / "channels.toml").write_text(TEAMS)
    await owner.run(owner.db.apply(config=config))
    random, keys_a_commit = Random(0), 5

    async def write(db):
        while True:
            keys = [f"teams/{random.randrange(40)}/{number}" for number in range(keys_a_commit)]
            await db.commit(put={key: random.randbytes(300).hex() for key in keys})

    for node in owner, await world.start("w1"), await world.start("w2"):
        node.spawn(write(node.db))
    world.bucket.distances_s["far"] = 0.2
    node = await world.start("far", follow=False)
    for second in range(15):
        if was_refused and second == 10:
            world.bucket.inject("slow_down", "GET", "head", client=node.name, count=1)
        await asyncio.gather(node.run(node.db.sync()), asyncio.sleep(1))
    keys_a_commit = 70
    await asyncio.sleep(1.5)
    keys_a_commit = 5
    await asyncio.sleep(busy_s)
    return node


@pytest.mark.parametrize("was_refused", [False, True])  # if so it polls first, and if not it glances first
@virtual
async def test_a_refusal_does_not_send_a_far_process_back_to_an_offset_among_the_sections(was_refused):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        node = await far_behind_grown_sections(world, busy_s=0, was_refused=was_refused)
        poller, since = checkout_of(node.db)._poller, true_time()
        world.bucket.inject("slow_down", "GET", "head", client=node.name, count=1, skip=1)
        assert not await node.run(poller.poll()) and len(polls(world, node, since)) == 2
        since = true_time()
        assert await node.run(poller.poll())
        assert len(polls(world, node, since)) == 2  # the glance, and the rounds


@virtual
async def test_a_far_process_whose_glance_got_through_goes_on_asking_for_all_of_head():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        node = await far_behind_grown_sections(world, busy_s=15)
        poller, counts = checkout_of(node.db)._poller, []
        with mock.patch.object(HeadRequests, "whole", refusing(HeadRequests.whole, world, node, skip=1)):
            for _ in range(3):
                since = true_time()
                assert not await node.run(poller.poll())
                counts.append(len(polls(world, node, since)))
        assert counts[0] > 2 and counts[1:] == [2, 2]
        assert await node.run(poller.poll())


@virtual
async def test_a_deputy_sends_no_more_while_every_read_is_refused_than_in_an_outage():
    async def write(node):
        while True:
            with suppress(Error):
                await node.db.put(node.name, 1)

    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes = [await counted_as_large(world), *[await world.start(f"w{number}") for number in range(60)]]
        for node in nodes:
            node.spawn(write(node))
        await asyncio.sleep(3)
        await until_async(lambda: header(world).combining.deputy, 30, 0.1)
        await asyncio.sleep(1)
        [deputy] = [it for it in nodes if checkout_of(it.db)._writer.machine.id == header(world).combining.deputy]
        counts = []
        for kind in "slow_down", "outage":
            fault = world.bucket.inject(kind, "GET,LIST")
            await asyncio.sleep(5)
            since, _ = await times_of(asyncio.sleep(5))
            counts.append(sum(it.client == deputy.name and it.time >= since for it in world.bucket.requests))
            world.bucket.heal(fault)
        assert counts[0] < 1.5 * counts[1]


@virtual
async def test_a_machine_that_knows_of_an_overload_tries_again_more_slowly():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        [node] = await busy_large_store(world, 1)
        world.bucket.inject("slow_down", "GET", "inbox", probability=0.3)
        await asyncio.sleep(10)
        world.bucket.inject("slow_down", "GET", "head", client=node.name, count=3)
        since, _ = await times_of(asyncio.sleep(5))
        times = polls(world, node, since)
        assert 0.8 < times[3] - times[0] < 1.1
