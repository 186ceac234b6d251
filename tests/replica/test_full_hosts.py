"""A host that is short of cores takes a busy log in fewer advances. Here the shortage is only reported."""

import asyncio

import pytest
from support.watching_machines import machine_of

from bucketlog.api.database import checkout_of
from bucketlog.environment import Environment
from bucketlog.protocol.head import CombinerInfo
from bucketlog.replica.host_load import HostLoad
from bucketlog.replica.waking import Interest, Waking
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.environment import VirtualEnvironment
from bucketlog_lab.simulation.world import World

EVERYONE = Interest.ALL, Interest.SYSTEM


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
