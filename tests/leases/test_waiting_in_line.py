"""Nobody who wants a lease starves, wherever they sit. Time here is virtual, so bounds are exact."""

import asyncio
from contextlib import suppress

import pytest

from bucketlog import LeaseHeld
from bucketlog.api.database import checkout_of
from bucketlog.leases.line import WAITERS
from bucketlog.protocol.records import prefix_end
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


def s3_world():
    return World(0, None, VirtualBucket(0, profile="s3"))


async def start(world, name, distance_s=0.0):
    world.bucket.distances_s[name] = distance_s
    return await world.start(name)


async def take_turn(node, turns, wait=None, hold_s=0.0):
    async with node.db.lease("x", wait=wait):
        turns.append(node.name)
        await asyncio.sleep(hold_s)


async def tickets(node):
    view = await node.run(checkout_of(node.db).read(lambda view: view, 0))
    return len(list(view.scan(WAITERS, prefix_end(WAITERS))))


@pytest.mark.parametrize("wait", [None, 0])
@pytest.mark.parametrize("hold_s", [0, 2])
@pytest.mark.parametrize("distance_s", [0, 0.3])
@virtual
async def test_a_holder_that_relocks_at_once_lets_a_waiter_in(distance_s, hold_s, wait):
    with s3_world() as world:
        holder, waiter, turns = await start(world, "holder"), await start(world, "waiter", distance_s), []
        passed = []

        async def relock():
            while True:
                with suppress(LeaseHeld):
                    async with holder.db.lease("x", wait=wait) as lease:
                        turns.append("holder")
                        rows = checkout_of(holder.db).local.view().scan(WAITERS, prefix_end(WAITERS))
                        passed.extend(ticket for ticket, _, version in rows if version < lease.generation)
                        await asyncio.sleep(hold_s)

        holder.spawn(relock())
        for _ in range(20):
            await asyncio.sleep(3.3)
            began_at = true_time()
            await waiter.run(take_turn(waiter, turns))
            assert true_time() - began_at < hold_s * 2 + 2 + 20 * distance_s
        assert len(passed) == len(set(passed))  # only by a grant that was on its way as the ticket landed
        assert turns.count("holder") >= 20


@virtual
async def test_waiters_are_served_in_order_and_leave_no_ticket():
    with s3_world() as world:
        nodes, turns, waits = [await start(world, f"n{n}", 0.1 * (n % 3)) for n in range(12)], [], []
        for node in nodes:
            waits.append(node.spawn(take_turn(node, turns, hold_s=0.2 if waits else 40)))
            await asyncio.sleep(3)
        await asyncio.gather(*waits)
        assert turns == [node.name for node in nodes]
        assert true_time() < 40 + 2 * len(nodes) + 15
        assert await tickets(nodes[0]) == 0


@pytest.mark.parametrize("fate", ["gives up", "is cancelled", "is killed"])
@pytest.mark.parametrize("wait", [None, 0])
@virtual
async def test_waiters_that_have_gone_hold_nobody_up_for_long(fate, wait):
    with s3_world() as world:
        holder, late, turns = await start(world, "holder"), await start(world, "late"), []
        gone = [await start(world, f"gone{n}") for n in range(10)]
        holding = holder.spawn(take_turn(holder, turns, hold_s=20))
        await asyncio.sleep(1)
        waits = [node.spawn(take_turn(node, turns, 10 if fate == "gives up" else None)) for node in gone]
        await asyncio.sleep(5)
        assert await tickets(late) == len(gone)
        for node, waiting in zip(gone, waits, strict=True):
            if fate != "gives up":
                node.crash() if fate == "is killed" else waiting.cancel()
        await holding
        assert fate != "gives up" or all(isinstance(waiting.exception(), LeaseHeld) for waiting in waits)
        began_at = true_time()
        await late.run(take_turn(late, turns, wait))
        assert true_time() - began_at < (11 if fate == "is killed" else 1.5)
        assert turns == ["holder", "late"] and await tickets(late) == 0


@virtual
async def test_a_waiter_that_slept_through_its_turn_stands_in_line_again():
    with s3_world() as world:
        (holder, sleeper, other), turns = [await start(world, name) for name in ("holder", "sleeper", "other")], []
        waits = []
        for node in holder, sleeper, other:
            waits.append(node.spawn(take_turn(node, turns, hold_s=20)))
            await asyncio.sleep(2)
        sleeper.pause()
        await asyncio.sleep(26)
        sleeper.resume()
        await asyncio.sleep(3)
        assert await tickets(holder) == 1
        await asyncio.gather(*waits)
        assert turns == ["holder", "other", "sleeper"]


@pytest.mark.parametrize("near_writers", [1, 8])
@pytest.mark.parametrize("ttl", [10, 30])
@virtual
async def test_a_far_holder_beside_busy_near_writers(near_writers, ttl):
    async def keep_writing(node):
        while True:
            await node.db.put(node.name, true_time())

    async def hold(far):
        began_at = true_time()
        async with far.db.lease("x", ttl=ttl) as lease:
            assert true_time() - began_at < 4
            await asyncio.sleep(2.5 * ttl)
            await lease.put("far", lease.generation)
        assert await far.db.leases() == []

    with s3_world() as world:
        for n in range(near_writers):
            (node := await start(world, f"near{n}")).spawn(keep_writing(node))
        far = await start(world, "far", 0.3)
        await far.run(hold(far))


@virtual
async def test_the_waiters_of_a_machine_share_their_polls():
    with s3_world() as world:
        holder, turns, waiting = await start(world, "holder"), [], []
        holder.spawn(take_turn(holder, turns, hold_s=60))
        for number in range(20):
            if number:
                world.machine(f"w{number}").beside(world.machine("w0"))
            world.machine(f"w{number}").with_cache()
            node = await world.start(f"w{number}", follow=False)
            waiting.append(node.spawn(take_turn(node, turns)))
            await asyncio.sleep(1)
        began = true_time()
        await asyncio.sleep(30)
        polls = [r for r in world.bucket.requests if r.time > began and r.key == "head" and r.client != "holder"]
        assert len(polls) < 30 * 10
        await asyncio.gather(*waiting)
        assert turns == ["holder", *(f"w{number}" for number in range(20))]
