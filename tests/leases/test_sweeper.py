"""A few watchers expire the whole fleet's leases."""

import asyncio

import pytest
from support.lease_stage import TTL, checkout_of, heartbeats, open_names, sweep, take

from bucketlog.leases import acquire as acquisition
from bucketlog.leases.acquire import claim
from bucketlog.leases.grants import MAX_TTL_S, recovery_writes
from bucketlog.leases.heartbeat import Heartbeat
from bucketlog.leases.holding import keeper
from bucketlog.leases.watching.election import SEATS
from bucketlog.leases.watching.sweeper import delete_dead_heartbeats
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


def count_expiry(view, grant):
    return build_request(add={f"expired/{grant.name}": 1})


async def start_sweepers(world, count):
    nodes = [await world.start(f"w{n}") for n in range(count)]
    return {node: sweep(node, count_expiry) for node in nodes}


@pytest.mark.parametrize("sweepers", [1, 6])
@pytest.mark.parametrize("held_for", [0, 10.2, 47])
@virtual
async def test_a_dead_holders_grant_is_closed_once_with_the_hooks_writes(sweepers, held_for):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        a, b = await world.start("a"), await world.start("b", max_staleness=0)
        await start_sweepers(world, sweepers)
        await take(a, "dead")
        alive = await take(b, "alive")
        await asyncio.sleep(held_for)
        a.crash()
        await asyncio.sleep(TTL + 4)
        assert await open_names(b) == ["lock/alive"]
        await asyncio.sleep(TTL)
        assert [(r.key, r.value) for r in await b.db.scan("expired/")] == [("expired/lock/dead", 1)]
        assert heartbeats(world) == [alive.grant.heartbeat]


@virtual
async def test_nothing_is_asked_while_no_lease_is_open():
    with World() as world:
        a = await world.start("a")
        await start_sweepers(world, 4)
        world.bucket.requests.clear()
        await asyncio.sleep(60)
        assert world.bucket.count(prefix="leases/") == 0
        lease = await take(a)
        await asyncio.sleep(30)
        await lease.release()
        await asyncio.sleep(30)
        requests = world.bucket.count(prefix="leases/")
        await asyncio.sleep(300)
        assert world.bucket.count(prefix="leases/") == requests


@pytest.mark.parametrize("count", [20, 100])
@virtual
async def test_listings_do_not_grow_with_the_number_of_sweepers(count):
    with World() as world:
        await take(await world.start("a"))
        await start_sweepers(world, count)
        await asyncio.sleep(60)
        world.bucket.requests.clear()
        await asyncio.sleep(100)
        # Each seat sweeps every 2 s, and the next few in line more slowly.
        assert SEATS * 45 <= world.bucket.count("LIST", "leases/") <= SEATS * 50 + 200


@virtual
async def test_others_step_in_when_every_watcher_dies():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        sweepers = await start_sweepers(world, 20)
        await take(a)
        await asyncio.sleep(60)
        watchers = [node for node, sweeper in sweepers.items() if sweeper.election.is_seated]
        assert len(watchers) == SEATS
        for node in a, *watchers:
            node.crash()
            sweepers.pop(node, None)
        await asyncio.sleep(TTL + 30)
        assert await open_names(b) == []


@virtual
async def test_a_revocation_whose_author_died_is_finished_without_another_wait():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        a.crash()
        await Heartbeat(checkout_of(b), lease.grant.heartbeat).revoke("*")
        sweep(b)
        await asyncio.sleep(5)
        assert await open_names(b) == []


@virtual
async def test_a_heartbeat_is_deleted_only_once_its_grant_can_never_be_open(monkeypatch):
    monkeypatch.setattr(acquisition, "_GRANT_WINDOW_ROUNDS", 3)
    monkeypatch.setattr(keeper, "_SHARING_ROUNDS", 2)
    with World() as world:
        a, b = await world.start("a", timeout=100), await world.start("b")
        held = await take(b, "held")
        await a.run(a.db.sync())
        for key in "head", "inbox/":
            world.bucket.inject("slow_down", "PUT", key, client="a")
        a.spawn(claim(checkout_of(a), "job/pending", TTL))
        await asyncio.sleep(15)
        a.crash()
        for n in range(5):
            assert await delete_dead_heartbeats(checkout_of(b)) == 0
            await b.db.put("n", n)
        assert await delete_dead_heartbeats(checkout_of(b)) == 1
        assert heartbeats(world) == [held.grant.heartbeat]


@virtual
async def test_a_sweeper_ends_the_wait_after_recover():
    with World() as world:
        a = await world.start("a")
        await checkout_of(a).commit(Request(await checkout_of(a).read(recovery_writes, 0)))
        sweep(a)
        await asyncio.sleep(MAX_TTL_S + 5)
        assert (await take(await world.start("newcomer"))).generation == 3


@virtual
async def test_no_lease_is_lost_or_taken_while_half_of_all_requests_fail():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes = list(await start_sweepers(world, 20))
        held = [await take(node, f"{node.name}/{n}") for node in nodes for n in range(2)]
        world.bucket.inject("slow_down", probability=0.5)
        await asyncio.sleep(600)
        world.bucket.heal()
        assert not any(lease.is_lost for lease in held)
        assert len(await open_names(nodes[0])) == len(held)


@virtual
async def test_after_a_long_outage_every_holder_has_stopped_and_every_grant_is_closed():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes = list(await start_sweepers(world, 10))
        held = await asyncio.gather(*(take(node, f"{node.name}/{n}") for node in nodes for n in range(10)))
        await asyncio.sleep(20)
        world.bucket.inject("outage")
        await asyncio.sleep(TTL)
        assert all(lease.is_lost for lease in held)
        await asyncio.sleep(40)
        world.bucket.heal()
        await asyncio.sleep(TTL + 8)
        assert await open_names(nodes[0]) == []


@pytest.mark.parametrize("ttl_s", [5, TTL])
@pytest.mark.parametrize("held_s", [20.2, 20.6, 21, 21.7])
@virtual
async def test_a_dead_holders_lease_ends_in_time_though_every_sweeper_died_with_it(ttl_s, held_s):
    with World() as world:
        seated = [await world.start(f"seated{n}") for n in range(SEATS)]
        for n, node in enumerate(seated):
            sweep(node).election._rank = 0.1 + n / 100
        election = sweep(survivor := await world.start("survivor")).election
        election._rank = 0.5
        await seated[0].run(claim(checkout_of(seated[0]), "job/j", ttl_s))
        await asyncio.sleep(held_s)
        assert election.stands_aside
        for node in seated:
            node.crash()
        await asyncio.sleep(ttl_s + 5)
        assert await open_names(survivor) == []
