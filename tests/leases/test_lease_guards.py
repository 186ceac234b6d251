"""Each guard of leases, met in a state where it alone keeps two holders apart."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace
from support.lease_stage import TTL, checkout_of, open_names, sweep, take
from support.places import FAR, NEW, start_at
from support.upkeep import standing_still

from bucketlog import LeaseHeld, LeaseLost, Unavailable
from bucketlog.bucket.interface import CREATE, Hint, Unknown
from bucketlog.leases import grants
from bucketlog.leases.acquire import claim
from bucketlog.leases.heartbeat import Damaged, Heartbeat
from bucketlog.leases.holding.held_lease import commit_and_settle
from bucketlog.leases.holding.keeper import holdings_of
from bucketlog.leases.holding.tenure import Tenure
from bucketlog.leases.watching.expiry import Liveness, revoke
from bucketlog.leases.watching.observations import Observations
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import version_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

# The holder


@pytest.mark.parametrize("is_replaced", [False, True])
@virtual
async def test_a_holder_stops_as_soon_as_the_log_shows_its_grant_closed(is_replaced):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await checkout_of(b).commit(grants.closing(lease.grant))
        if is_replaced:
            await take(b)
        await a.db.sync()
        await asyncio.sleep(1.5)
        assert lease.is_lost


@virtual
async def test_a_lease_that_ran_out_for_want_of_head_stays_lost():
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        world.bucket.inject("outage", "GET", "head")
        while lease.deadline.left_s > 0:
            await asyncio.sleep(lease.deadline.left_s)
        at = lease.deadline.at
        lease.heartbeat.deadline.note_open(a.env.moment())
        assert lease.is_lost and lease.deadline.at == at


@pytest.mark.parametrize("late_by", [TTL - 2.5, TTL + 1])
@virtual
async def test_a_grant_that_is_heard_of_too_late_is_closed_unused(late_by):
    with World() as world:
        a, b = await world.start("a", timeout=100), await world.start("b")
        world.bucket.inject("outage", prefix="leases/")
        world.bucket.inject("drip_body", "PUT", "head", seconds=late_by, count=1)
        with pytest.raises(Unavailable, match="too late"):
            await a.run(claim(checkout_of(a), "lock/x", TTL))
        assert await open_names(b) == []


@virtual
async def test_an_interrupted_contender_gives_back_no_grant_but_its_own():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        claiming = a.spawn(claim(checkout_of(a), "lock/x", TTL))
        await swap.reached()
        await take(b)
        swap.release()
        claiming.cancel()
        await asyncio.wait([claiming])
        assert await open_names(b) == ["lock/x"]


@virtual
async def test_a_commit_that_was_settled_by_cancelling_it_is_not_taken_for_saved():
    with World() as world:
        a, b = await world.start("a", timeout=5), await world.start("b")
        swap = world.bucket.inject("hang", "PUT", "head", client="a")
        committing = a.spawn(commit_and_settle(checkout_of(a), build_request(put={"k": 1}), [], lambda: True))
        await swap.reached()
        world.bucket.inject("outage", client="a")
        await asyncio.sleep(6)
        [doubt] = (a.machine.path / ".bucketlog" / "doubts").iterdir()
        assert not (await b.db.outcome(doubt.name)).saved
        world.bucket.heal()
        with pytest.raises(Unavailable):
            await committing


@pytest.mark.parametrize("change", [{}, {"commit": 0}, {"store_id": bytes(16)}, {"lineage": bytes(8)}], ids=str)
@virtual
async def test_the_front_of_head_keeps_a_lease_only_if_it_is_of_the_log_that_granted_it(change):
    with World() as world:
        checkout = checkout_of(a := await world.start("a"))
        lease = await take(a)
        position = replace(checkout.position, **change)
        holdings_of(checkout)._renewals._judge(lease.heartbeat, lease.generation, position, None, a.env.moment())
        assert lease.is_lost == bool(change)


@pytest.mark.parametrize("ending", ["suspended", "ended", "ended after it was resumed"])
@virtual
async def test_work_that_is_suspended_or_ended_may_not_write(ending):
    with World() as world:
        a = await world.start("a")
        tenure = Tenure(first := await take(a))
        assert not await tenure.goes_on_after(first.generation)
        if ending == "suspended":
            first.deadline.end("the test says so")
        else:
            if ending != "ended":
                tenure.resume(await take(a, "next"))
            tenure.end("the test says so")
            assert not await tenure.goes_on_after(first.generation)
        with pytest.raises(LeaseLost):
            tenure.check()


# Its watchers


@virtual
async def test_nobody_revokes_a_heartbeat_that_they_have_not_watched_for_a_ttl():
    with World() as world:
        a, b = await world.start("a"), checkout_of(await world.start("b"))
        grant = (await take(a)).grant
        assert await revoke(b, grant, Observations(b)) is Liveness.HELD
        assert world.bucket.count("PUT", grant.heartbeat, client="b") == 0


@pytest.mark.parametrize(("held_s", "closed_within_s"), [(TTL / 2, TTL), (0, TTL + 5)])
@virtual
async def test_a_sweeper_closes_no_grant_whose_heartbeat_it_could_not_revoke(held_s, closed_within_s):
    """With no heartbeat at all, the TTL counts only from the marker that it could not write either."""
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await asyncio.sleep(held_s)
        a.crash()
        world.bucket.inject("internal", "PUT", lease.grant.heartbeat)
        sweep(b)
        await asyncio.sleep(4 * TTL)
        assert await open_names(b) == ["lock/x"]
        world.bucket.heal()
        await asyncio.sleep(closed_within_s)
        assert await open_names(b) == []


@virtual
async def test_a_sweeper_sits_out_the_whole_wait_after_recover():
    with World() as world:
        checkout = checkout_of(a := await world.start("a"))
        await checkout.commit(Request(grants.recovery_writes(checkout.local.view())))
        sweep(a)
        await asyncio.sleep(grants.MAX_TTL_S - 1)
        assert version_of(checkout.local.view(), grants.RECOVERY)


@virtual
async def test_another_grants_revocation_under_this_ones_name_frees_nothing():
    with World() as world:
        checkout = checkout_of(a := await world.start("a"))
        ours, theirs = [Heartbeat(checkout, (await take(a, str(ttl), ttl)).grant.heartbeat) for ttl in (30, 40)]
        await theirs.revoke(CREATE)
        world.bucket.write(ours.key, world.bucket.read(theirs.key))
        assert isinstance(await ours.read(), Damaged)


@pytest.mark.parametrize("listing", ["outage", "empty_page"])
@virtual
async def test_a_denied_heartbeat_is_called_missing_only_on_a_whole_listing(listing):
    with World() as world:
        checkout = checkout_of(a := await world.start("a"))
        heartbeat = Heartbeat(checkout, (await take(a)).grant.heartbeat)
        await asyncio.sleep(TTL / 2)
        world.bucket.inject("denied", "GET", heartbeat.key)
        world.bucket.inject(listing, "LIST", heartbeat.key)
        found = await heartbeat.read()
        assert isinstance(found, Unknown) and found.hint is Hint.DENIED


@virtual
async def test_a_heartbeat_that_came_and_was_deleted_between_two_looks_gives_no_second_holder():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        with pytest.raises(LeaseHeld):
            await take(b)
        await asyncio.sleep(TTL + 5)
        world.bucket.inject("outage", client="a")
        world.bucket.delete(lease.grant.heartbeat)
        await take(b, wait=3 * TTL)
        assert lease.is_lost


@virtual
async def test_a_holder_that_cannot_follow_a_move_does_not_renew_at_the_old_place_once_that_is_cleared():
    with World() as world:
        a, holder = await world.start("a"), await world.start("holder")
        lease = await take(holder)
        with standing_still(holder):  # so that its first heartbeat comes after the clearing
            await a.db.move(NEW, endpoint=FAR)
        world.bucket.objects = {"head": world.bucket.objects["head"]}
        await take(await start_at(world, "b", NEW, FAR), wait=3 * TTL)
        assert lease.grant.heartbeat in world.bucket.objects
        assert lease.is_lost


@pytest.mark.parametrize("is_cut_off", [False, True])
@pytest.mark.parametrize("is_swept", [False, True])
@virtual
async def test_a_first_heartbeat_that_is_deleted_at_once_gives_no_second_holder(is_cut_off, is_swept):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        late = world.bucket.inject("outage", "PUT", "leases/0", client="a")
        lease = await take(a)
        if is_swept:
            sweep(b)
        taking = asyncio.ensure_future(take(b, wait=3 * TTL))
        await asyncio.sleep(TTL / 3)
        world.bucket.heal(late)
        while lease.deadline.renewed_at == lease.heartbeat.deadline.began_at:
            await asyncio.sleep(0.001)
        world.bucket.delete(lease.grant.heartbeat)
        if is_cut_off:
            world.bucket.inject("outage", client="a")
        with suppress(LeaseHeld):  # a holder that is in touch may renew over the next marker
            await taking
            assert lease.is_lost
        assert not (is_cut_off and taking.exception())


@virtual
async def test_a_deleted_renewal_gives_no_second_holder_where_a_swap_can_create_a_missing_key():
    with World() as world:
        world.bucket.is_like_minio = True
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await asyncio.sleep(TTL / 2)
        with pytest.raises(LeaseHeld):
            await take(b)
        await asyncio.sleep(TTL + 5)
        world.bucket.inject("outage", client="a")
        world.bucket.delete(lease.grant.heartbeat)
        await take(b, wait=3 * TTL)
        assert lease.is_lost


@virtual
async def test_a_lease_whose_heartbeat_was_deleted_ends_where_a_swap_of_a_missing_key_gets_412():
    with World() as world:
        world.bucket.refuses_missing_swap_as_raced = True
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await asyncio.sleep(TTL / 2)
        a.crash()
        with pytest.raises(LeaseHeld):
            await take(b)
        world.bucket.delete(lease.grant.heartbeat)
        await take(b, wait=2 * TTL + 5)


@virtual
async def test_a_deleted_renewal_gives_no_second_holder_though_the_buckets_date_has_gone_back():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        refused = world.bucket.inject("slow_down", "PUT", "leases/0", client="b")
        with pytest.raises(LeaseHeld):
            await take(b)
        world.bucket.heal(refused)
        await asyncio.sleep(TTL + 5)
        world.bucket.inject("outage", client="a")
        world.bucket.delete(lease.grant.heartbeat)
        world.bucket.clock_error_s = b.machine.clock.wall_error_s = -TTL - 3
        await take(b, wait=3 * TTL)
        assert lease.is_lost
