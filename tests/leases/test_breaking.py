"""A broken lease refuses its holder at once, and passes on only when that holder must have stopped."""

import asyncio

import pytest
from support.lease_stage import TTL, checkout_of, open_names, sweep, take, wait_for
from support.upkeep import cut_off_after_a_swap

from bucketlog import LeaseHeld, LeaseLost, Unfinished
from bucketlog.leases.holding.keeper import Holdings
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("reads_the_log", [True, False])
@pytest.mark.parametrize("held_s", [1, 9.5, 100])
@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_the_next_holder_starts_a_ttl_after_the_break_and_never_beside_the_last(
    monkeypatch, seed, held_s, reads_the_log
):
    with World(seed) as world:
        holder, admin, waiter = [await world.start(name) for name in ("holder", "admin", "waiter")]
        if not reads_the_log:  # as with a blocked loop, when only the side loop runs
            monkeypatch.setattr(Holdings, "_look_at_log", lambda *_: 0.0)
        lease = await take(holder)
        taking = wait_for(waiter)
        await asyncio.sleep(held_s)
        asked_at = true_time()
        broken = await admin.run(admin.db.break_lease("x", message="hung"))
        assert (broken.state, broken.holder) == ("broken", lease.grant.holder)
        [commit] = [it for it in await admin.run(_log(admin)) if it.commit == broken.generation]
        assert (commit.message, commit.author) == ("hung", broken.broken_by)
        with pytest.raises(LeaseLost):
            await holder.run(checkout_of(holder).commit(Request(Writes([b"a"], [b"1"])), [lease]))
        await asyncio.sleep(TTL / 3 + 1)
        assert lease.is_lost and not taking.done()
        await holder.run(lease.abandon())
        successor, taken_at = await taking
        assert TTL <= taken_at - asked_at < TTL + 5
        assert successor.generation > broken.generation


async def _log(node):
    return await node.db.log(system=True)


@virtual
async def test_a_sweeper_closes_a_broken_grant():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        await take(holder)
        sweep(admin)
        await admin.run(admin.db.break_lease("x"))
        await asyncio.sleep(TTL - 1)
        assert [it.state for it in await admin.run(admin.db.leases())] == ["broken"]
        await asyncio.sleep(15)
        assert await open_names(admin) == []


@virtual
async def test_only_the_grant_that_was_meant_is_broken():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        first = await take(holder)
        await holder.run(first.finish())
        assert await admin.run(admin.db.break_lease("x")) is None
        second = await take(holder)
        assert await admin.run(admin.db.break_lease("x", generation=first.generation)) is None
        await asyncio.sleep(2 * TTL)
        assert not second.is_lost


@virtual
async def test_a_break_that_cannot_reach_the_heartbeat_says_so_and_finishes_when_repeated():
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin")
        await take(holder)
        world.bucket.inject("internal", "PUT", "leases/", client="admin")
        with pytest.raises(Unfinished):
            await admin.run(admin.db.break_lease("x"))
        world.bucket.heal()
        commit = admin.db.position.commit
        assert (await admin.run(admin.db.break_lease("x"))).generation == commit
        with pytest.raises(LeaseHeld):
            await take(admin)
        await asyncio.sleep(TTL)
        assert (await take(admin)).generation == commit + 1


@virtual
async def test_a_commit_in_doubt_is_not_taken_for_the_whole_break(monkeypatch):
    with World() as world:
        holder, admin = await world.start("holder"), await world.start("admin", timeout=3)
        monkeypatch.setattr(Holdings, "_look_at_log", lambda *_: 0.0)  # as with a blocked loop
        await take(holder)
        await asyncio.sleep(5)
        with cut_off_after_a_swap(world), pytest.raises(Unfinished, match="Break it again"):
            await admin.run(admin.db.break_lease("x"))
        assert await admin.run(admin.db.break_lease("x"))
        await wait_for(admin)
