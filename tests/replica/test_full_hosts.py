"""A host that is short of cores takes a busy log in fewer advances. Here the shortage is only reported."""

import asyncio

import pytest

from bucketlog.api.database import checkout_of
from bucketlog.environment import Environment
from bucketlog.protocol.head import CombinerInfo
from bucketlog.replica.host_load import HostLoad
from bucketlog.replica.waking import Interest, Waking
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World

PACE_S = Tuning().quickest_poll_s
EVERYONE = Interest.ALL, Interest.SYSTEM


async def start_watching(world, name, core_wait_s=0.0):
    async def watch():
        async for position in node.db.follow():
            node.shown.append((position.commit, true_time()))

    node = await world.start(name)
    node.env.core_wait_s, node.shown = core_wait_s, []
    node.spawn(watch())
    return node


async def machine_of(world, name, count, core_wait_s=0.0):
    world.machine(f"{name}0").with_cache()
    for number in range(1, count):
        world.machine(f"{name}{number}").beside(world.machine(f"{name}0"))
    return [await start_watching(world, f"{name}{number}", core_wait_s) for number in range(count)]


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


@pytest.mark.parametrize(
    ("core_wait_s", "crowd", "gap_s"), [(0.001, 1400, 0), (1, 149, 0), (1, 150, 0.32), (1, 1400, 0.51), (1, 9999, 0.6)]
)
@virtual
async def test_the_gap_is_bounded_and_ends_with_the_shortage(core_wait_s, crowd, gap_s):
    load, combining = HostLoad(env := VirtualEnvironment()), CombinerInfo(b"other", 0, crowd)
    env.core_wait_s = core_wait_s
    assert load.advance_gap_s(combining) == pytest.approx(gap_s, abs=0.01)
    env.core_wait_s = 0
    for _ in range(6):
        await asyncio.sleep(0.5)
        gap_s = load.advance_gap_s(combining)
    assert gap_s == 0


@pytest.mark.parametrize(("core_wait_s", "crowd", "is_slowed"), [(0.05, 20, False), (0.004, 400, True)])
@virtual
async def test_with_a_mirror_too_only_a_burst_is_slowed(core_wait_s, crowd, is_slowed):
    load, combining = HostLoad(env := VirtualEnvironment()), CombinerInfo(b"other", 0, crowd, hears_mirror=True)
    env.core_wait_s = core_wait_s
    assert (load.advance_gap_s(combining) > Tuning().mirror_poll_s / 2) == is_slowed


def test_a_system_that_does_not_count_waits_for_a_core_seems_idle(monkeypatch, tmp_path):
    monkeypatch.setattr("bucketlog.environment._SCHEDULER_COUNTS", counts := tmp_path / "schedstat")
    assert Environment().run_queue() == (0, 0)
    for text, expected in ("", (0, 0)), ("7 1500000000 12\n", (1.5, 12)):
        counts.write_text(text)
        assert Environment().run_queue() == expected


def test_jobs_and_leases_are_put_off_only_in_a_burst():
    waking, _ = Waking().hearing(100, False, False, 0, 10.0)
    assert waking.hearing(200, False, False, 0.3, 10.1)[1] == (Interest.ALL,)
    assert waking.hearing(200, True, False, 0.3, 10.1)[1] == EVERYONE
    waking, woken = waking.hearing(200, True, True, 0.3, 10.1)
    assert woken == () and waking.hearing(200, False, True, 0.3, 10.4)[1] == EVERYONE


def test_a_writer_that_was_passed_over_is_woken_even_if_the_log_then_stands_still():
    waking, woken = Waking().answering([b"tag"], 10.0).answering([], 10.1).hearing(100, False, True, 0, 10.1)
    assert woken and b"tag" in waking.answered
    waking, woken = waking.answering([], 10.4).hearing(100, False, True, 0, 10.4)
    assert woken and not waking.answered
    assert waking.hearing(100, False, True, 0, 11.0)[1] == ()


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_twenty_watchers_seldom_wake_for_nothing_and_outlive_their_poller_and_its_deputy(seed):
    with World(seed) as world:
        writer, nodes = await world.start("writer", follow=False), await machine_of(world, "m", 20)
        await asyncio.sleep(30)
        bulletins, looks = {node: checkout_of(node.db).bulletin for node in nodes}, []
        for bulletin in bulletins.values():
            bulletin.rota = lambda read=bulletin.rota, name=bulletin.name: looks.append(name) or read()
        await asyncio.sleep(20)
        assert sorted(looks.count(bulletin.name) for bulletin in bulletins.values())[10] < 10
        rota = bulletins[nodes[0]].rota()
        for node in [node for node in nodes if bulletins[node].name in (rota.poller, rota.deputy)]:
            nodes.remove(node)
            node.crash()
        commit = (await writer.db.put("k", 1)).commit
        await asyncio.sleep(2.5)
        assert [node.shown[-1][0] for node in nodes] == [commit] * 18
