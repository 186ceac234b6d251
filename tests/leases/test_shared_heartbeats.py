"""A holder's leases share a heartbeat, and each still ends by itself."""

import asyncio
from unittest import mock

import pytest
from support.lease_stage import TTL, checkout_of, heartbeats, open_names, sweep, take, timed, wait_for
from support.places import NEW

from bucketlog import LeaseHeld, Unfinished
from bucketlog.leases.acquire import claim, obtain
from bucketlog.leases.grants import closing
from bucketlog.leases.heartbeat import Heartbeat, arrival
from bucketlog.leases.holding import keeper
from bucketlog.leases.holding.keeper import Holdings
from bucketlog.leases.watching.sweeper import delete_dead_heartbeats
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


async def excluded(node, lease):
    return list((await Heartbeat(checkout_of(node), lease.grant.heartbeat).read()).exclusions)


def block_loops(monkeypatch):
    """Holders then see no commit, and only their side loops run."""
    monkeypatch.setattr(Holdings, "_look_at_log", lambda *_: 0.0)


@pytest.mark.parametrize("count", [1, 100])
@virtual
async def test_renewals_do_not_grow_with_the_leases(count):
    with World() as world:
        a, leases = await world.start("a"), []
        for n in range(count):
            leases.append(await take(a, f"x{n}"))
            await asyncio.sleep(3)
        world.bucket.requests.clear()
        await asyncio.sleep(10 * TTL)
        assert 30 <= world.bucket.count(prefix="leases/") <= 34
        for lease in leases:
            assert len(heartbeats(world)) == 1
            await a.run(lease.finish())
        assert heartbeats(world) == []


@pytest.mark.parametrize("later_s", [1, 9, 18])
@virtual
async def test_a_later_lease_ends_before_a_watcher_of_an_earlier_one_revokes_both(later_s):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        await take(a)
        waiter = wait_for(b)
        await asyncio.sleep(later_s)
        later = await take(a, "later")
        world.bucket.inject("outage", client="a")
        cut_at = true_time()
        _, lost_at = await a.run(timed(later.lost()))
        assert cut_at + 18 < lost_at < (await waiter)[1]


@virtual
async def test_a_new_lease_shares_no_heartbeat_whose_renewal_is_overdue():
    with World() as world:
        a = await world.start("a")
        first = await take(a)
        world.bucket.inject("outage", prefix=first.grant.heartbeat)
        await asyncio.sleep(TTL / 2)
        second = await take(a, "second")
        await asyncio.sleep(2 * TTL)
        assert first.is_lost and not second.is_lost


@pytest.mark.parametrize("watcher", ["sweeper", "waiter", "single try"])
@virtual
async def test_a_lease_that_is_dropped_unreleased_expires_while_the_others_go_on(watcher):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        dropped, kept = await take(a), await take(a, "kept")
        dropped.stop("its release failed")
        if watcher == "sweeper":
            sweep(b)
            await asyncio.sleep(TTL)
            assert len(await open_names(b)) == 2
            await asyncio.sleep(TTL / 3 + 5)
            assert await open_names(b) == ["lock/kept"]
        elif watcher == "waiter":
            await take(b, wait=TTL + TTL / 3 + 5)
        else:
            await asyncio.sleep(2 * TTL)
            await take(b)
        assert dropped.deadline.left_s < 0
        await asyncio.sleep(2 * TTL)
        assert not kept.is_lost and await excluded(b, kept) == []


@pytest.mark.parametrize("reads_the_log", [True, False])
@pytest.mark.parametrize("held_s", [1, 9.5, 100])
@virtual
async def test_a_break_frees_one_lease_after_a_ttl_and_spares_the_others(monkeypatch, held_s, reads_the_log):
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        if not reads_the_log:
            block_loops(monkeypatch)
        kept, broken = await take(holder, "kept"), await take(holder)
        sweep(admin)
        taking = wait_for(await world.start("waiter"))
        await asyncio.sleep(held_s)
        asked_at = true_time()
        await admin.run(admin.db.break_lease("x"))
        await asyncio.sleep(TTL / 3 + 1)
        assert broken.is_lost
        assert TTL <= (await taking)[1] - asked_at < TTL + 5
        await asyncio.sleep(2 * TTL)
        assert not kept.is_lost and "lock/kept" in await open_names(admin)


@pytest.mark.parametrize("is_swept", [True, False])
@virtual
async def test_breaks_put_off_no_takeover_of_a_dead_holders_other_leases(is_swept):
    with World() as world:
        holder, admin, b = [await world.start(name) for name in ("holder", "admin", "b")]
        for name in "xyz":
            await take(holder, name)
        watching = sweep(b) if is_swept else wait_for(b)
        await asyncio.sleep(TTL + 1)
        holder.crash()
        for name in "yz":
            await asyncio.sleep(TTL / 3)
            await admin.run(admin.db.break_lease(name))
        await asyncio.sleep(TTL / 3 + 5)
        assert await open_names(admin) == [] if is_swept else watching.done()


@virtual
async def test_a_break_hides_no_renewal_that_was_deleted_on_a_server_like_minio():
    with World() as world:
        world.bucket.is_like_minio = True
        holder, admin, b = [await world.start(name) for name in ("holder", "admin", "b")]
        lease, _ = await take(holder), await take(holder, "y")
        await asyncio.sleep(3)
        taking, renewed_at = wait_for(b), lease.deadline.renewed_at
        await asyncio.sleep(5)
        swap = world.bucket.inject("hold", "PUT", "leases/", client="admin", count=1)
        breaking = admin.spawn(admin.db.break_lease("y"))
        await swap.reached()
        while lease.deadline.renewed_at == renewed_at:
            await asyncio.sleep(0.001)
        world.bucket.inject("outage", client="holder")
        world.bucket.delete(lease.grant.heartbeat)
        world.bucket.heal(swap)
        await breaking
        await taking
        assert lease.is_lost


@virtual
async def test_a_second_break_is_not_counted_from_one_that_was_erased(monkeypatch):
    with World() as world:
        holder, admin, b = [await world.start(name) for name in ("holder", "admin", "b")]
        block_loops(monkeypatch)
        key = (lease := await take(holder)).grant.heartbeat
        await asyncio.sleep(3)
        await admin.run(admin.db.break_lease("x"))
        with pytest.raises(LeaseHeld):
            await take(b)
        world.bucket.write(key, arrival(checkout_of(b).store_id, key, 1))
        await asyncio.sleep(2 * TTL)
        world.bucket.inject("outage", client="holder")
        await admin.run(admin.db.break_lease("x"))
        assert not lease.is_lost
        await wait_for(b)
        assert lease.is_lost


@virtual
async def test_a_holder_that_reads_of_an_unfinished_break_finishes_it():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin", timeout=2)
        kept, _ = await take(holder, "kept"), await take(holder)
        world.bucket.inject("internal", "PUT", "leases/", client="admin")
        with pytest.raises(Unfinished):
            await admin.run(admin.db.break_lease("x"))
        world.bucket.heal()
        await take(admin, wait=2 * TTL)
        assert not kept.is_lost


@virtual
async def test_a_lock_shares_no_heartbeat_with_a_job_which_its_waiter_would_not_spare_after_an_outage():
    with World() as world:
        a = await world.start("a")
        names = "job/1", "job/2", "lock/code of job 3", "lock/x", "upkeep"
        keys = [(await a.run(claim(checkout_of(a), name, TTL))).grant.heartbeat for name in names]
        assert [keys.index(key) for key in keys] == [0, 0, 2, 3, 4]


@virtual
async def test_a_heartbeat_with_only_a_pending_grant_is_deleted_by_nobody(monkeypatch):
    monkeypatch.setattr("bucketlog.leases.acquire._GRANT_WINDOW_ROUNDS", 6)
    monkeypatch.setattr(keeper, "_SHARING_ROUNDS", 2)
    with World() as world:
        a, b = await world.start("a", timeout=100), await world.start("b")
        for rounds in 0, 7:  # so that it shares the first one's, and then begins another
            first = await take(a)
            for n in range(rounds):
                await a.run(a.db.put("n", n))
            for key in "head", "inbox/":
                world.bucket.inject("slow_down", "PUT", key, client="a")
            pending = a.spawn(claim(checkout_of(a), "lock/pending", TTL))
            await asyncio.sleep(TTL / 2)
            await checkout_of(b).commit(closing(first.grant))
            await asyncio.sleep(TTL / 3)
            await delete_dead_heartbeats(checkout_of(b))
            world.bucket.heal()
            lease = await pending
            assert (lease.grant.heartbeat == first.grant.heartbeat) == (rounds == 0)
            await asyncio.sleep(2 * TTL)
            await a.run(lease.finish())


@pytest.mark.parametrize("is_first_open", [True, False])
@virtual
async def test_a_grant_that_crosses_a_move_is_used_only_if_the_move_knew_of_its_heartbeat(is_first_open):
    with World() as world:
        a, b = await world.start("a", timeout=100), await world.start("b")
        first = await take(a)
        await asyncio.sleep(3)
        swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        crossing = a.spawn(obtain(checkout_of(a), "lock/crossing", TTL))
        await swap.reached()
        if not is_first_open:
            await checkout_of(b).commit(closing(first.grant))
        await b.db.move(NEW)
        swap.release()
        assert (lease := await crossing).is_lost != is_first_open
        await asyncio.sleep(2 * TTL)
        assert lease.is_lost != is_first_open


@virtual
async def test_leases_that_end_together_are_posted_to_the_renewer_together():
    with World() as world:
        a = await world.start("a")
        kept, *ending = [await take(a, f"x{n}") for n in range(51)]
        posted = []
        renewer = mock.Mock(post=lambda: posted.append(len(kept.heartbeat.exclusions())))
        kept.heartbeat.hand_to(renewer)
        for lease in ending:
            lease.stop("it was released")
        await asyncio.sleep(0.01)
        assert posted == [50] and not kept.is_lost
