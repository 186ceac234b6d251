"""Failures that other systems' locks have had, each retold for this one."""

import asyncio

import pytest
from support.lease_stage import TTL, checkout_of, heartbeats, open_names, sweep, take, timed, wait_for

from bucketlog import LeaseHeld, LeaseLost, Unavailable
from bucketlog.leases.acquire import claim
from bucketlog.leases.watching.sweeper import delete_dead_heartbeats
from bucketlog.protocol.documents import build_request
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("fault", ["denied", "no_bucket", "html_404", "missing"])
@virtual
async def test_goamz_a_refused_read_is_not_a_free_lease(fault):
    """https://github.com/goamz/goamz/issues/145"""
    with World() as world:
        a, b = await world.start("a"), await world.start("b", timeout=5)
        await a.run(claim(checkout_of(a), "job/1", TTL))
        world.bucket.inject(fault, "GET,LIST", client="b")
        puts = world.bucket.count("PUT", client="b")
        for attempt in claim(checkout_of(b), "job/1", TTL), take(b, wait=float("inf")), b.db.leases():
            with pytest.raises(Unavailable):
                await b.run(attempt)
        assert world.bucket.count("PUT", client="b") == puts


@pytest.mark.parametrize("fault", ["slow_down", "short_body", "cut_body", "corrupt_body", "html_200", "denied"])
@virtual
async def test_restic_an_unreadable_lease_is_unknown(fault):
    """https://github.com/restic/restic/issues/2715"""
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await asyncio.sleep(TTL)
        world.bucket.inject(fault, "GET", "leases/", client="b")
        for wait in 0, 3 * TTL:
            with pytest.raises(Unavailable, match="whether the lease 'x' is still held"):
                await take(b, wait=wait)
        await lease.release()


@pytest.mark.parametrize("damage", [b"", b"not a heartbeat", None])
@virtual
async def test_restic_a_damaged_or_deleted_heartbeat_repairs_itself(damage):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease, waiter = await take(a), wait_for(b)
        await asyncio.sleep(TTL + 5)
        (key,) = heartbeats(world)
        world.bucket.delete(key) if damage is None else world.bucket.write(key, damage)
        damaged_at = true_time()
        _, lost_at = await a.run(timed(lease.lost()))
        assert lost_at < (await waiter)[1] < damaged_at + 2 * TTL + 5


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "resent", "hang_reply"])
@virtual
async def test_opentofu_a_holder_recognises_its_own_writes(fault):
    """https://github.com/opentofu/opentofu/issues/4405"""
    with World() as world:
        a = await world.start("a")
        world.bucket.inject(fault, "PUT", "head", count=1)
        first_sent_at = a.env.now()
        lease = await take(a)
        assert lease.generation == 1
        assert lease.deadline.at < first_sent_at + TTL
        world.bucket.inject(fault, "PUT", "leases/")
        await asyncio.sleep(3 * TTL)
        world.bucket.inject(fault, "PUT", "head", count=1)
        assert (await a.run(lease.release(build_request(add={"runs": 1})))).commit == 2
        assert (await a.run(a.db.get("runs"))).value == 1
        assert await open_names(a) == heartbeats(world) == []


@virtual
async def test_opentofu_a_grant_of_unknown_outcome_is_settled():
    with World() as world:
        a = await world.start("a", timeout=5)
        lost_reply = world.bucket.inject("lost_reply", "PUT", "head", count=1)
        pending = asyncio.ensure_future(take(a))
        await lost_reply.reached()
        world.bucket.inject("outage", "GET", "head")
        await asyncio.sleep(6)  # past the commit's timeout
        world.bucket.heal()
        assert (await pending).generation == 1


@pytest.mark.parametrize("clock", ["runs", "frozen", "an hour ahead", "an hour behind"])
@virtual
async def test_restic_no_write_of_a_paused_holder_follows_the_takeover(clock):
    """https://github.com/restic/restic/pull/3569"""
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        a.machine.clock.wall_error_s = {"an hour ahead": 3600, "an hour behind": -3600}.get(clock, 0)
        lease, waiter = await take(a), wait_for(b)
        await asyncio.sleep(2 * TTL)
        assert not waiter.done()  # skew alone steals nothing
        checked = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        write = a.spawn(checkout_of(a).commit(build_request({"stale": 1}), [lease]))
        await checked.reached()
        a.machine.freeze() if clock == "frozen" else a.pause()
        await asyncio.sleep(45)
        assert waiter.done()
        checked.release()
        a.machine.thaw() if clock == "frozen" else a.resume()
        with pytest.raises(LeaseLost):
            await write
        await asyncio.sleep(1)
        assert lease.is_lost
        await b.run(b.db.sync())
        assert not (await b.run(b.db.get("stale"))).exists


@virtual
async def test_kubernetes_a_hung_renewal_does_not_outlast_the_lease():
    """https://github.com/kubernetes/kubernetes/issues/44887"""
    with World() as world:
        a = await world.start("a")
        world.bucket.inject("hang", "PUT", "leases/")
        asked_at = true_time()
        _, lost_at = await a.run(timed((await take(a)).lost()))
        assert lost_at < asked_at + TTL


@virtual
async def test_kubernetes_hung_renewals_are_overtaken():
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        world.bucket.inject("hang", "PUT", "leases/", count=12)
        await asyncio.sleep(2 * TTL)
        lease.check()


@virtual
async def test_kubernetes_a_late_grant_starts_nothing():
    with World() as world:
        a = await world.start("a", timeout=60)
        world.bucket.inject("hang", "PUT", "leases/")
        world.bucket.inject("drip_body", "PUT", "head", count=1, seconds=35)
        with pytest.raises(Unavailable, match="too late"):
            await a.run(claim(checkout_of(a), "job/1", TTL))
        assert await open_names(a) == []


@virtual
async def test_kubernetes_an_upload_does_not_cost_the_lease():
    with World() as world:
        a = await world.start("a", timeout=200)
        lease = await take(a)
        upload = world.bucket.inject("drip_body", "PUT", "lineages/", count=1, seconds=4 * TTL)
        await a.run(lease.release(build_request({"large": a.env.random.randbytes(200_000).hex()})))
        assert upload.fired == 1
        assert true_time() > 4 * TTL


@pytest.mark.parametrize("held_for", [0, 25])
@virtual
async def test_dynamodb_short_lived_processes_see_a_dead_holder_expire(held_for):
    """https://github.com/awslabs/amazon-dynamodb-lock-client/issues/44"""
    with World() as world:
        a = await world.start("a")
        dead = await take(a)
        await asyncio.sleep(held_for)
        a.crash()
        for _ in range(3):
            b = await world.start("b", follow=False)
            with pytest.raises(LeaseHeld):
                await take(b)
            await b.run(b.db.close())
            await asyncio.sleep(10)
        b = await world.start("b", follow=False)
        assert [info.state for info in await b.run(b.db.leases())] == ["abandoned"]
        assert (await take(b)).generation > dead.generation


@virtual
async def test_dynamodb_what_was_seen_in_another_boot_counts_for_nothing():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        await take(a)
        a.crash()
        with pytest.raises(LeaseHeld):
            await take(b)
        b.machine.reboot()
        b.machine.clock.jump(10_000)
        with pytest.raises(LeaseHeld):
            await take(await world.start("b"))


@virtual
async def test_wal_g_short_pages_hide_no_lease_and_delete_no_heartbeat():
    """https://github.com/wal-g/wal-g/issues/44"""
    with World() as world:
        a, b = await world.start("a"), await world.start("b", timeout=5)
        ttls = [TTL + n / 1e6 for n in range(2500)]  # so that each has a heartbeat of its own
        held = await asyncio.gather(*(a.run(claim(checkout_of(a), f"job/{ttl}", ttl)) for ttl in ttls))
        await asyncio.sleep(11)
        # A request meets only the first fault that strikes it, so those that must strike come before the random ones.
        certain = [
            world.bucket.inject("slow_down", "LIST", skip=1, count=3),
            world.bucket.inject("short_page", "LIST", count=1),
            world.bucket.inject("empty_page", "LIST", count=1),
        ]
        world.bucket.inject("short_page", "LIST", probability=0.5)
        world.bucket.inject("empty_page", "LIST", probability=0.2)
        assert [info.state for info in await b.run(b.db.leases())] == ["held"] * 2500
        assert [fault.fired for fault in certain] == [3, 1, 1]
        for listing in b.db.leases(), delete_dead_heartbeats(checkout_of(b)):
            world.bucket.heal()
            world.bucket.inject("slow_down", "LIST", skip=1)
            with pytest.raises(Unavailable):
                await b.run(listing)
        sweep(b)
        await asyncio.sleep(10)
        assert len(heartbeats(world)) == 2500
        assert not any(lease.is_lost for lease in held)
