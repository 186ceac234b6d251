"""A lease is renewed as its work needs: not while that is stuck, and sooner if it must stop early."""

import asyncio
import subprocess
import threading

import pytest
from support.lease_stage import take
from support.waiting import until

import bucketlog
from bucketlog.leases.acquire import acquire
from bucketlog.leases.deadline import Timing
from bucketlog.leases.grants import MAINTENANCE
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def test_a_blocked_loop_gives_up_the_lease_for_upkeep(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        lease, unblocked = db._thread.run(acquire(db._inner._checkout, MAINTENANCE, 5)), threading.Event()
        db._thread.loop.call_soon_threadsafe(unblocked.wait)
        try:
            until(lambda: lease.is_lost)
        finally:
            unblocked.set()


@virtual
async def test_a_running_loop_keeps_the_lease_for_upkeep():
    with World() as world:
        holder = await world.start("holder")
        lease = await holder.run(acquire(holder.db._checkout, MAINTENANCE))
        await asyncio.sleep(300)
        assert not lease.is_lost


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_a_commands_lease_always_has_an_outage_of_18_s_in_hand_before_its_sigterm(seed):
    with World(seed) as world:
        lease = await take(await world.start("holder"))
        await asyncio.sleep(seed)
        lease.heartbeat.renew_for_command()
        for _ in range(1000):
            assert lease.deadline.left_s - lease.timing.grace_s > 18.5
            await asyncio.sleep(0.1)


def test_a_block_that_has_started_a_program_is_renewed_as_early_as_a_commands_lease(url, tmp_path, monkeypatch):
    monkeypatch.setattr(Timing, "grace_s", 87)  # so a renewal is due in 3 to 13 s, and not in 90 to 100
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, db.lease("x", ttl=300) as lease:
        granted_at = (deadline := lease._inner._lease.deadline).renewed_at
        subprocess.run(["true"], check=True)
        until(lambda: deadline.renewed_at != granted_at, limit_s=80)
