"""In a large fleet, runners learn from their polls that someone is watching the leases."""

import asyncio

import pytest
from support.counted_reads import counted_as_large
from support.lease_stage import TTL, checkout_of, open_names, sweep

from bucketlog.leases.acquire import claim
from bucketlog.leases.watching import beacon
from bucketlog.leases.watching.election import SEATS, WATCHERS
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def large(monkeypatch):
    monkeypatch.setattr(beacon, "_LARGE_FLEET", 0)


async def stay_awake(node):
    async for _ in node.db.watch():
        pass


async def start_fleet(world, bystanders, ttl_s=TTL):
    nodes = [await world.start(f"runner{n}") for n in range(SEATS + bystanders)]
    for n, node in enumerate(nodes):
        node.spawn(stay_awake(node))
        sweep(node).election._rank = (n + 1) / 1000 if n < SEATS else 1 - n / 1000
    lease = await nodes[0].run(claim(checkout_of(nodes[0]), "job/j", ttl_s))
    return nodes, lease


@virtual
async def test_reads_of_the_seats_do_not_grow_with_the_fleet(large):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes, lease = await start_fleet(world, 12)
        await asyncio.sleep(20)
        world.bucket.requests.clear()
        await asyncio.sleep(30)
        assert world.bucket.count("GET", WATCHERS) <= SEATS * 30
        await nodes[0].run(lease.release())
        await asyncio.sleep(15)
        assert beacon.age_s(checkout_of(nodes[0])) > 10


@virtual
async def test_a_small_fleet_commits_nothing_for_it():
    with World() as world:
        nodes, lease = await start_fleet(world, 3)
        await asyncio.sleep(60)
        assert nodes[0].db.position.commit == lease.generation


@pytest.mark.parametrize("ttl_s", [5, TTL])
@pytest.mark.parametrize("held_s", [20.1, 20.4, 20.7])
@pytest.mark.parametrize("others_last_s", [0, 1.5, 3])
@virtual
async def test_its_only_survivor_ends_a_lease_in_time(large, ttl_s, held_s, others_last_s):
    with World() as world:
        (first, *others, survivor), _ = await start_fleet(world, 1, ttl_s)
        await others[0].run(claim(checkout_of(others[0]), "job/k", ttl_s))
        await asyncio.sleep(held_s)
        assert beacon.age_s(checkout_of(survivor)) < 2
        first.crash()
        await asyncio.sleep(others_last_s)
        for node in others:
            node.crash()
        await asyncio.sleep(ttl_s + 5)
        assert await open_names(survivor) == []


def bystanders_reads(world, nodes):
    return sum(world.bucket.count("GET", WATCHERS, node.name) for node in nodes[SEATS:])


@virtual
async def test_the_other_seats_keep_the_beacon_going_when_the_first_dies(large):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes, lease = await start_fleet(world, 6)
        await nodes[1].run(claim(checkout_of(nodes[1]), "job/k", TTL))
        await nodes[0].run(lease.release())
        await asyncio.sleep(25)
        world.bucket.requests.clear()
        nodes[0].crash()
        await asyncio.sleep(12)
        assert bystanders_reads(world, nodes) == 0


@virtual
async def test_late_news_makes_nobody_read_the_seats(large):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes, _ = await start_fleet(world, 6)
        await asyncio.sleep(20)
        world.bucket.requests.clear()
        for node in nodes[SEATS:]:
            world.bucket.inject("slow_down", "GET", "head", client=node.name)
        await asyncio.sleep(20)
        assert bystanders_reads(world, nodes) == 0


@pytest.mark.parametrize("held_s", [20.1, 21.2, 22.3])
@virtual
async def test_a_survivor_that_polls_seldom_ends_a_lease_in_time(large, held_s):
    with World(tuning=Tuning(quickest_poll_s=6, busy_poll_s=6)) as world:
        (*others, survivor), _ = await start_fleet(world, 1, 5)
        await asyncio.sleep(held_s)
        for node in others:
            node.crash()
        await asyncio.sleep(5 + 5)
        assert await open_names(survivor) == []


@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_survivors_that_are_last_in_line_take_over_while_half_of_their_requests_are_refused(seed):
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        owner = await counted_as_large(world)
        nodes, _ = await start_fleet(world, 3)
        await asyncio.sleep(20)
        for node in nodes[SEATS:]:
            world.bucket.inject("slow_down", probability=0.5, client=node.name)
        await asyncio.sleep(20)
        for node in nodes[:SEATS]:
            node.crash()
        await asyncio.sleep(TTL + 22)
        assert await open_names(owner) == []
