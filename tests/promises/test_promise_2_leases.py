"""Promise 2: one holder at a time, an error is never a free lease, and a holder stops before its TTL ends."""

import asyncio

import pytest
from support.lease_stage import TTL, checkout_of, heartbeats, open_names, take, timed, wait_for
from support.lease_turns import count_turns_that_never_overlap

from bucketlog import Conflict, LeaseHeld, LeaseLost, Unavailable
from bucketlog.leases.acquire import claim
from bucketlog.leases.grants import MAX_TTL_S, recovery_writes
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_promise_2_a_renewed_lease_is_never_taken():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease, waiter = await take(a), wait_for(b)
        await asyncio.sleep(20 * TTL)
        assert not waiter.done()
        await lease.release()
        released_at = true_time()
        successor, taken_at = await waiter
        assert successor.generation > lease.generation
        assert taken_at - released_at < 2
        assert heartbeats(world) == []


@pytest.mark.parametrize("ttl", [3, 30, 300])
@pytest.mark.parametrize("held_for", [0, 0.5, 2.2])
@virtual
async def test_promise_2_a_cut_off_holder_stops_before_anyone_takes_over(ttl, held_for):
    with World() as world:
        world.machine("a", clock_rate=0.99), world.machine("b", clock_rate=1.01)
        a, b = await world.start("a"), await world.start("b")
        lease, waiter = await take(a, ttl=ttl), wait_for(b)
        await asyncio.sleep(held_for * ttl)
        world.bucket.inject("outage", client="a")
        cut_at = true_time()
        _, lost_at = await a.run(timed(lease.lost()))
        _, taken_at = await waiter
        assert lost_at < cut_at + ttl
        assert lost_at < taken_at < cut_at + ttl + 5


@pytest.mark.parametrize("late_by", [1, 8, 15])
@virtual
async def test_promise_2_the_deadline_counts_from_the_send_and_not_the_reply(late_by):
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        await asyncio.sleep(TTL / 6)  # past its marker, which is no renewal
        slow = world.bucket.inject("drip_body", "PUT", "leases/", count=1, seconds=late_by)
        await slow.reached()
        sent_at = true_time()
        world.bucket.inject("outage", prefix="leases/")
        _, lost_at = await a.run(timed(lease.lost()))
        assert TTL - 3 < lost_at - sent_at < TTL


@virtual
async def test_promise_2_a_confirmation_after_the_deadline_counts_for_nothing():
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        await asyncio.sleep(TTL / 6)  # past its marker, which is no renewal
        reply = world.bucket.inject("hold_reply", "PUT", "leases/", count=1)
        await reply.reached()
        a.machine.clock.jump(20)  # past the grant's deadline, but not past the one that this renewal would give
        reply.release()
        await asyncio.sleep(1)
        with pytest.raises(LeaseLost):
            lease.check()


@virtual
async def test_promise_2_a_watcher_counts_from_receiving_the_reply():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await asyncio.sleep(7)
        # The read is sent before the last renewal, and sees it.
        world.bucket.inject("latency", "GET", "leases/", client="b", count=1, seconds=4)
        waiter = wait_for(b)
        await asyncio.sleep(3.5)
        assert heartbeats(world)
        world.bucket.inject("outage", client="a")
        _, lost_at = await a.run(timed(lease.lost()))
        assert lost_at < (await waiter)[1]


@virtual
async def test_promise_2_no_two_renewals_have_the_same_bytes():
    with World() as world:
        a, bodies = await world.start("a"), []
        world.bucket.on_write = lambda key, body: key.startswith("leases/") and bodies.append(body)
        world.bucket.inject("lost_reply", "PUT", "leases/", probability=0.5)
        lease = await take(a)
        await asyncio.sleep(10 * TTL)
        lease.check()
        assert len(set(bodies)) == len(bodies) >= 30


@virtual
async def test_promise_2_a_false_404_frees_nothing():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        world.bucket.inject("missing", "GET", "leases/", client="b")
        with pytest.raises((LeaseHeld, Unavailable)):
            await take(b, wait=5 * TTL)
        assert world.bucket.count("PUT", "leases/", "b") > 0  # it tested its guess
        await lease.release()


@virtual
async def test_promise_2_a_failed_revocation_leaves_the_lease_held():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        await take(a)
        a.crash()
        world.bucket.inject("slow_down", "PUT", "leases/")
        with pytest.raises(Unavailable):
            await take(b, wait=3 * TTL)
        assert await open_names(b) == ["lock/x"]


@virtual
async def test_promise_2_a_write_that_is_waiting_is_not_sent_past_the_deadline():
    with World() as world:
        a = await world.start("a", timeout=100)
        lease = await take(a)
        world.bucket.inject("unsent", "PUT")
        write = a.spawn(checkout_of(a).commit(build_request({"k": 1}), [lease]))
        await a.run(lease.lost())
        world.bucket.heal()
        with pytest.raises(LeaseLost):
            await write
        await a.run(a.db.sync())
        assert not (await a.run(a.db.get("k"))).exists


@virtual
async def test_promise_2_renewals_begin_while_the_grant_is_throttled():
    with World() as world:
        a = await world.start("a", timeout=100)
        world.bucket.inject("slow_down", "PUT", "head")
        pending = asyncio.ensure_future(take(a))
        await asyncio.sleep(TTL + 10)
        assert len(heartbeats(world)) == 1
        world.bucket.heal()
        lease = await pending
        assert lease.deadline.at - a.env.now() > TTL / 2
        assert lease.generation == 1  # no grant was wasted


@virtual
async def test_promise_2_renewals_alone_do_not_keep_a_lease_that_is_new():
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        world.bucket.inject("missing", "GET", "head")
        hidden_at = true_time()
        _, lost_at = await a.run(timed(lease.lost()))
        assert TTL / 2 < lost_at - hidden_at <= TTL


@virtual
async def test_promise_2_renewals_alone_do_not_keep_a_lease():
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        await asyncio.sleep(TTL / 2)  # a first renewal counts only if `head` shows that the store is still there
        world.bucket.inject("missing", "GET", "head")
        hidden_at = true_time()
        _, lost_at = await a.run(timed(lease.lost()))
        assert TTL < lost_at - hidden_at < 2 * TTL


@virtual
async def test_promise_2_a_holder_stops_when_the_bucket_is_rolled_back():
    with World() as world:
        a = await world.start("a")
        old_head = world.bucket.read("head")
        lease = await take(a)
        world.bucket.write("head", old_head)
        await asyncio.sleep(5)
        assert lease.is_lost


@virtual
async def test_promise_2_after_recover_nothing_is_granted_until_every_old_holder_has_stopped():
    with World() as world:
        a, b, c = [await world.start(name) for name in "abc"]
        b.machine.clock.wall_error_s = 86_400
        lease = await take(a, ttl=MAX_TTL_S)
        await asyncio.sleep(150)
        world.bucket.inject("missing", "GET", "head", client="a")  # it still renews
        await b.run(checkout_of(b).commit(Request(await b.run(checkout_of(b).read(recovery_writes, 0)))))
        recovered_at = true_time()
        assert await open_names(b) == []
        with pytest.raises(LeaseHeld, match="recovered"):
            await take(b, "another")
        with pytest.raises(Conflict, match="recover"):
            await c.run(claim(checkout_of(c), "job/1", TTL))
        waiter = wait_for(b)
        _, lost_at = await a.run(timed(lease.lost()))
        assert lost_at < recovered_at + MAX_TTL_S < (await waiter)[1] < recovered_at + MAX_TTL_S + 2
        await c.run(claim(checkout_of(c), "job/1", TTL))


@pytest.mark.parametrize("seed", range(6))
def test_promise_2_turns_never_overlap_under_faults_and_pauses(seed):
    assert count_turns_that_never_overlap(seed) >= 10  # tests/leases/test_rate_of_turns.py holds their rate
