"""How often a host that is short of cores shows a busy log. Time here is virtual."""

import asyncio

import pytest
from support.watching_machines import machine_of

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

PACE_S = Tuning().quickest_poll_s


async def watch_eight_writers(seed, count, tuning, of_idle=min):
    """Gives the advances of each checkout of a full host as a share of an idle one's, and the longest wait for one."""
    with World(seed, tuning, bucket=VirtualBucket(seed, profile="s3")) as world:
        idle, full = await machine_of(world, "idle", count), await machine_of(world, "full", count, 0.05)
        writers, saved = [await world.start(f"writer{number}") for number in range(8)], []
        await asyncio.sleep(10)

        async def write(node):
            for number in range(75):
                saved.append(((await node.db.put(node.name, number)).commit, true_time()))

        await asyncio.gather(*(node.run(write(node)) for node in writers))
        await asyncio.sleep(5)
        usual = of_idle(len(node.shown) for node in idle)
        return sorted(len(node.shown) / usual for node in full), max(
            next(at for shown, at in node.shown if shown >= commit) - saved_at
            for node in full
            for commit, saved_at in saved
        )


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("count", [1, 7])
@virtual
async def test_a_full_host_advances_less_often_in_a_burst_but_no_commit_waits_long(count, seed, monkeypatch):
    # Neighbours are woken at the last poll within the gap. If that is a whole number of polls, jitter decides which.
    gap_s = 3.5 * PACE_S
    monkeypatch.setattr("bucketlog.replica.host_load._LONGER_S_A_WRITER", (gap_s - PACE_S) / 3)
    monkeypatch.setattr("bucketlog.replica.host_load._LARGEST_CROWD", 3)
    shares, longest_s = await watch_eight_writers(seed, count, Tuning(burst_crowd=3))
    assert max(shares[:-2] or shares) < 0.7  # a machine's poller and its deputy see every poll
    assert longest_s < gap_s + PACE_S / 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("count", [1, 7])
@virtual
async def test_a_full_host_keeps_pace_in_an_everyday_peak(count, seed):
    shares, longest_s = await watch_eight_writers(seed, count, Tuning(), of_idle=max)
    assert min(shares) > 0.85
    assert longest_s < 2 * PACE_S
