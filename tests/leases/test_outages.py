"""An outage costs only the leases whose deadlines fall within it, and their jobs' holders get time to come back."""

import asyncio
import math
from contextlib import nullcontext, suppress

import pytest
from support.lease_outages import is_replaced_by_a_lone_watcher, start_watchers, take_job
from support.lease_stage import TTL, checkout_of, open_names, sweep
from support.waiting import until_async

from bucketlog.errors import Error, LeaseLost
from bucketlog.job_clock import JobClockState, on_clock
from bucketlog.leases.acquire import acquire, claim
from bucketlog.leases.watching.election import SEATS, WATCHERS
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def come_back(node, lease, delay_s=0):
    """As a runner does. False if the grant was closed first."""
    await lease.lost()
    await asyncio.sleep(delay_s)
    while await node.run(checkout_of(node).read(lease.grant.is_open, None)):
        with suppress(Error):
            return await take_job(node, lease.name.removeprefix("job/"), lease.grant)
    return False


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("outage_s", [17, 21, 25])
@virtual
async def test_failing_writes_end_only_the_leases_that_were_due_and_every_holder_comes_back(outage_s, seed):
    with World(seed, bucket=VirtualBucket(seed, profile="s3")) as world:
        nodes, held = await start_watchers(world, 10), []
        for n in range(40):
            held.append((node := nodes[n % 10], await take_job(node, str(n))))
        await asyncio.sleep(45)
        world.bucket.inject("slow_down", "PUT")
        await asyncio.sleep(1)
        left_s = [lease.deadline.at - node.env.now() + 1 for node, lease in held]
        returns = [asyncio.ensure_future(come_back(node, lease)) for node, lease in held]
        await asyncio.sleep(outage_s - 1)
        world.bucket.heal()
        await asyncio.sleep(3 * TTL)
        for (_, lease), due_s, coming_back in zip(held, left_s, returns, strict=True):
            if lease.is_lost:
                assert outage_s > 18 and due_s < outage_s + 1
                assert coming_back.result()
        assert len(await open_names(nodes[0])) == 40


@pytest.mark.parametrize(("method", "prefix"), [(None, ""), ("PUT", ""), ("PUT", "leases/"), ("GET", "head")])
@pytest.mark.parametrize("kind", ["slow_down", "hang"])
@virtual
async def test_watchers_that_shared_the_outage_wait_for_a_holder_and_not_for_ever(kind, method, prefix):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        a, dead = await world.start("a"), await world.start("dead")
        watchers = await start_watchers(world)
        lease, _ = await take_job(a), await take_job(dead, "dead")
        await asyncio.sleep(20)
        world.bucket.inject(kind, method, prefix)
        dead.crash()
        await asyncio.sleep(3 * TTL)
        world.bucket.heal()
        assert lease.is_lost
        assert await come_back(a, lease, delay_s=12)
        await asyncio.sleep(TTL + 5)
        assert await open_names(watchers[0]) == ["job/j"]


@virtual
async def test_a_watcher_that_slept_with_the_holder_waits_for_it():
    with World() as world:
        a = await world.start("a")
        (watcher,) = await start_watchers(world, 1)
        lease = await take_job(a)
        await asyncio.sleep(25)
        for node in a, watcher:
            node.pause()
        await asyncio.sleep(3 * TTL)
        for node in a, watcher:
            node.resume()
        assert await come_back(a, lease, delay_s=12)


@pytest.mark.parametrize("failing", [0, 0.01])
@pytest.mark.parametrize("held_for", [0, 10.2, 47])
@pytest.mark.parametrize("end", ["crash", "pause", "cut off"])
@virtual
async def test_a_jobs_holder_that_alone_is_gone_is_replaced_within_the_ttl_and_five_seconds(end, held_for, failing):
    with World(bucket=VirtualBucket(profile="s3")) as world:
        a, b = await world.start("a"), await world.start("b")
        await start_watchers(world)
        await take_job(a)
        world.bucket.inject("slow_down", probability=failing)
        await asyncio.sleep(held_for)
        world.bucket.inject("outage", client="a") if end == "cut off" else getattr(a, end)()
        await asyncio.sleep(TTL + 5)
        assert await open_names(b) == []


def test_a_watcher_does_not_take_half_of_its_requests_failing_for_an_outage():
    """Any run of failures is possible, so about one takeover in a hundred is later."""
    late = [seed for seed in range(200) if not is_replaced_by_a_lone_watcher(seed, 0.5, TTL + 15)]
    assert len(late) <= 6 and sum(seed < 50 for seed in late) <= 3
    assert all(is_replaced_by_a_lone_watcher(seed, 0.5, 3 * TTL) for seed in late)


@pytest.mark.parametrize("seed", range(12))
def test_a_watcher_holds_back_while_holders_could_not_get_through(seed):
    assert not is_replaced_by_a_lone_watcher(seed, 0.9, 4 * TTL)


async def outage_of(world, seconds, *aim):
    fault = world.bucket.inject("slow_down", *aim)
    await asyncio.sleep(seconds)
    world.bucket.heal(fault)


@virtual
async def test_the_last_holder_is_waited_for_while_others_keep_coming_back():
    with World() as world:
        a = await world.start("a")
        await start_watchers(world)
        leases = [await take_job(a, str(n)) for n in range(12)]
        await asyncio.sleep(20)
        await outage_of(world, 3 * TTL)
        assert all(await asyncio.gather(*(come_back(a, lease, 6 * n) for n, lease in enumerate(leases))))


@virtual
async def test_a_watcher_that_cannot_commit_does_not_count_the_bucket_as_back():
    with World() as world:
        a = await world.start("a")
        await start_watchers(world)
        lease = await take_job(a)
        await asyncio.sleep(20)
        commits = asyncio.create_task(outage_of(world, 5 * TTL, "PUT", "head"))
        await outage_of(world, 2 * TTL)
        await commits
        assert await come_back(a, lease, delay_s=12)


@pytest.mark.parametrize("seed", range(6))
@virtual
async def test_a_lock_gets_no_reprieve(seed):
    with World(seed) as world:
        a, (watcher,) = await world.start("a"), await start_watchers(world, 1)
        await a.run(claim(checkout_of(a), "lock/x", TTL))
        await take_job(a)
        await asyncio.sleep(20)
        a.crash()
        sweeps = world.bucket.count("LIST", "leases/")  # a renewal first seen after the outage would count from then
        while world.bucket.count("LIST", "leases/") < sweeps + 2:
            await asyncio.sleep(0.1)
        await outage_of(world, 3 * TTL)
        await asyncio.sleep(12)
        assert await open_names(watcher) == ["job/j"]


@pytest.mark.parametrize("seed", range(12))
@virtual
async def test_a_lock_whose_holder_dies_as_an_outage_begins_ends_a_ttl_after_it(seed):
    """Its last renewal may first be seen after the outage, and the TTL counts from then."""
    with World(seed) as world:
        a, (watcher,) = await world.start("a"), await start_watchers(world, 1)
        await a.run(claim(checkout_of(a), "lock/x", TTL))
        await asyncio.sleep(20 + seed * TTL / 36)
        a.crash()
        await outage_of(world, 3 * TTL)
        await asyncio.sleep(TTL + 12)
        assert await open_names(watcher) == []


@pytest.mark.parametrize("comes_back", [False, True])
@virtual
async def test_a_lock_that_a_job_took_is_spared_for_a_while_by_watchers_and_waiters(comes_back):
    async def take_in_job(replaces=None):
        with on_clock(lambda _: JobClockState()):
            return await claim(checkout_of(a), "lock/x", TTL, revoked=replaces)

    with World() as world:
        a, b, _ = await world.start("a"), await world.start("b"), await start_watchers(world, 1)
        lease = await a.run(take_in_job())
        waiting = b.spawn(acquire(checkout_of(b), "lock/x", TTL, math.inf))
        await asyncio.sleep(20)
        await outage_of(world, 3 * TTL)
        await asyncio.sleep(12)
        assert lease.is_lost and not waiting.done()
        if comes_back:
            await a.run(take_in_job(lease.grant))
        await asyncio.sleep(TTL + 5 - 12)
        assert waiting.done() != comes_back


@virtual
async def test_a_brief_lapse_delays_no_takeover():
    with World() as world:
        a, (watcher,) = await world.start("a"), await start_watchers(world, 1)
        await take_job(a)
        await asyncio.sleep(20)
        a.crash()
        await asyncio.sleep(TTL / 2)
        watcher.pause()
        await asyncio.sleep(2)
        watcher.resume()
        await asyncio.sleep(TTL / 2 + 3)
        assert await open_names(watcher) == []


@virtual
async def test_a_watcher_that_starts_during_an_outage_waits_as_if_it_had_seen_it_all():
    with World() as world:
        a, watcher = await world.start("a"), await world.start("w")
        lease = await a.run(claim(checkout_of(a), "job/j", 3))
        await watcher.db.sync()
        outage = asyncio.create_task(outage_of(world, 60))
        await asyncio.sleep(30)
        sweep(watcher)
        await outage
        assert await come_back(a, lease, delay_s=12)


@pytest.mark.parametrize("prefix", ["head", "leases/"])
@virtual
async def test_either_sign_tells_a_new_watcher_that_there_has_just_been_an_outage(prefix):
    """Its checkout's polls have been failing, or else its own tries for a seat."""
    with World() as world:
        a, watcher = await world.start("a"), await world.start("w")
        lease = await a.run(claim(checkout_of(a), "job/j", 3))
        await watcher.db.sync()
        outage = asyncio.create_task(outage_of(world, 30, None, prefix))
        await (outage if prefix == "head" else asyncio.sleep(1))
        sweeper = sweep(watcher)
        sweeper._spares_jobs_until = 0  # this would cover for both
        await outage
        await until_async(lambda: sweeper.election.is_seated, limit_s=100, every_s=0.1)
        assert await come_back(a, lease, delay_s=12)


@pytest.mark.parametrize("ttl_s", [3, TTL])
@virtual
async def test_a_sweeper_that_stood_aside_during_an_outage_waits_for_a_holder_and_not_for_ever(ttl_s):
    """Only writes fail, so it has no sign of the outage. It has seen the last renewals, so their TTL has passed."""
    with World() as world:
        a, dead, watcher = await world.start("a"), await world.start("dead"), await world.start("w")
        others = [await world.start(f"other{n}") for n in range(SEATS)]
        lease = await a.run(claim(checkout_of(a), "job/j", ttl_s))
        await dead.run(claim(checkout_of(dead), "job/dead", ttl_s))
        election = sweep(watcher).election
        election._rank = 0.5
        await asyncio.sleep(20)
        world.bucket.inject("slow_down", "PUT", when=lambda key: key != WATCHERS)
        dead.crash()
        await asyncio.sleep(2.5)
        for n, node in enumerate(others):
            sweep(node).election._rank = 0.1 + n / 100
        await until_async(lambda: not election.sweep_s, limit_s=TTL, every_s=0.1)
        await asyncio.sleep(3)
        world.bucket.inject("slow_down", "PUT")
        await until_async(lambda: election._place is None and lease.is_lost, limit_s=2 * TTL, every_s=0.01)
        world.bucket.heal()
        assert await come_back(a, lease, delay_s=12)
        await asyncio.sleep(TTL + 15)
        assert await open_names(watcher) == ["job/j"]


@virtual
async def test_a_sweeper_that_stands_in_soon_after_an_outage_waits_for_a_holder():
    """Its own last checks have all worked, so only its memory of the seats standing still tells it."""
    with World() as world:
        a, watcher = await world.start("a"), await world.start("w")
        others = [await world.start(f"other{n}") for n in range(SEATS)]
        lease = await a.run(claim(checkout_of(a), "job/j", 3))
        for n, node in enumerate(others):
            sweep(node).election._rank = 0.1 + n / 100
        sweep(watcher).election._rank = 0.5
        await asyncio.sleep(20)
        world.bucket.inject("slow_down", "PUT")
        await asyncio.sleep(4.5)
        world.bucket.heal()
        await asyncio.sleep(3)
        for node in others:
            node.crash()
        assert await come_back(a, lease, delay_s=10)


@pytest.mark.parametrize("before", ["the revocation", "the closing"])
@virtual
async def test_a_lapse_that_begins_after_a_sweep_still_spares_the_job(before, monkeypatch):
    with World() as world:
        a, watcher = await world.start("a"), await world.start("w")
        sweeper, lease = sweep(watcher), await take_job(a)
        await asyncio.sleep(20)
        a.pause()
        await asyncio.sleep(1)
        renewed = world.bucket.read(key := lease.grant.heartbeat)

        def begin_expiry(*arguments):
            monkeypatch.undo()
            sweeper._begin(*arguments)
            watcher.pause()

        if before == "the revocation":
            monkeypatch.setattr(sweeper, "_begin", begin_expiry)
        else:
            world.bucket.on_write = lambda written, _: written == key and watcher.pause()
        await until_async(lambda: watcher.paused, limit_s=2 * TTL, every_s=0.1)
        await asyncio.sleep(2 * TTL)
        watcher.resume(), a.resume()
        await asyncio.sleep(10)
        assert (world.bucket.read(key) == renewed) == (before == "the revocation")
        assert await come_back(a, lease)


@pytest.mark.parametrize("is_broken", [False, True])
@virtual
async def test_a_release_that_comes_after_the_deadline_raises_only_for_a_break(is_broken):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        has_ended = asyncio.Event()

        async def hold():
            async with a.db.lease("x", ttl=30):
                await asyncio.sleep(8)
                world.bucket.inject("outage", client="a")
                if is_broken:
                    await b.run(b.db.break_lease("x"))
                has_ended.set()

        async def take_over():
            async with b.db.lease("x", wait=60):
                pass

        holding = a.spawn(hold())
        await asyncio.sleep(1)
        await (asyncio.sleep(31) if is_broken else b.run(take_over()))
        assert has_ended.is_set() and not holding.done()
        world.bucket.heal()
        with pytest.raises(LeaseLost) if is_broken else nullcontext():
            await holding


@virtual
async def test_a_break_is_reported_though_a_takeover_came_before_the_release():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")

        async def hold():
            async with a.db.lease("x", ttl=30):
                await asyncio.sleep(8)
                world.bucket.inject("outage", client="a")
                await b.run(b.db.break_lease("x"))

        async def take_over():
            async with b.db.lease("x", wait=60):
                pass

        holding = a.spawn(hold())
        await asyncio.sleep(1)
        taking = b.spawn(take_over())
        await asyncio.sleep(9)
        a.machine.freeze()
        await taking
        a.machine.thaw()
        await asyncio.sleep(22)
        assert not holding.done()
        world.bucket.heal()
        with pytest.raises(LeaseLost):
            await holding
