"""Some virtual machines stop the boot clock in sleep. The wall clock may end a trust, but never extend one."""

import asyncio

import pytest
from support.lease_stage import TTL, take, timed, wait_for

from bucketlog import LeaseHeld, LeaseLost
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("is_new_process", [False, True])
@virtual
async def test_a_default_read_after_a_sleep_is_current(is_new_process):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        await a.run(a.db.put("k", "old"))
        a.machine.freeze()
        await b.run(b.db.put("k", "new"))
        await asyncio.sleep(40)
        a.machine.thaw()
        if is_new_process:
            a = await world.start("a", follow=False)
        assert (await a.run(a.db.get("k"))).value == "new"


@virtual
async def test_a_holder_wakes_to_find_its_lease_lost():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        await asyncio.sleep(12)
        a.machine.freeze()
        await wait_for(b)
        world.bucket.inject("outage", client="a")  # its network is slower to wake
        a.machine.thaw()
        with pytest.raises(LeaseLost):
            lease.check()


@virtual
async def test_a_holder_renews_at_once_after_a_nap():
    with World() as world:
        a = await world.start("a")
        lease = await take(a)
        a.machine.freeze()
        await asyncio.sleep(TTL - 5)
        a.machine.thaw()
        await asyncio.sleep(3 * TTL)
        assert not lease.is_lost


@virtual
async def test_a_wall_clock_that_is_set_back_extends_nothing():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        lease = await take(a)
        a.machine.clock.wall_error_s = -3600
        await asyncio.sleep(3 * TTL)
        assert not lease.is_lost
        world.bucket.inject("outage", client="a")
        a.machine.clock.wall_error_s, cut_at = -7200, true_time()
        _, lost_at = await a.run(timed(lease.lost()))
        assert lost_at < cut_at + TTL
        await b.run(b.db.put("k", "new"))
        world.bucket.heal()
        assert (await a.run(a.db.get("k"))).value == "new"


@pytest.mark.parametrize("jump_s", [-3600, 3600])
@virtual
async def test_a_jump_of_a_watchers_wall_clock_takes_no_lease_early(jump_s):
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        await take(a)
        with pytest.raises(LeaseHeld):
            await take(b)
        b.machine.clock.wall_error_s = jump_s
        with pytest.raises(LeaseHeld):
            await take(b)
