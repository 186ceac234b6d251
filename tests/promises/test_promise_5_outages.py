"""When storage is unavailable, answers are late or refused, never wrong."""

import asyncio

import pytest
from support.upkeep import head_of

from bucketlog import NotRestored, Unavailable
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

FAILURES = ["outage", "denied", "missing", "no_bucket", "html_404", "html_200", "slow_down", "internal", "hang"]


@pytest.mark.parametrize("fault", FAILURES)
@virtual
async def test_goamz_a_failed_read_is_never_an_empty_or_a_current_store(fault):
    with World() as world:
        a, b = await world.start("a"), await world.start("b", timeout=5)
        failing = world.bucket.inject(fault, "GET,LIST", client="b")
        await a.db.put("k", 1)
        await asyncio.sleep(6)
        objects = dict(world.bucket.objects)
        newcomer = world.machine("c").new_node()
        world.bucket.inject(fault, "GET,LIST", client="c")
        for attempt in b.db.get("k"), b.db.sync(), b.db.put("j", 1), newcomer.join(), newcomer.init():
            with pytest.raises(Unavailable):
                await attempt
        census = {key: found for key, found in world.bucket.objects.items() if key.startswith("census/")}
        assert world.bucket.objects == objects | census  # any open checkout may leave a marker at any time
        world.bucket.heal(failing)
        assert (await b.db.get("k")).value == 1


@pytest.mark.parametrize("fault", FAILURES)
@virtual
async def test_wal_g_a_failed_fetch_is_not_the_end_of_the_log(fault):
    with World(tuning=Tuning(seal_bytes=600, inline_min_bytes=300, inline_recent_s=0)) as world:
        a = await world.start("a", follow=False)
        for n in range(1, 101):
            await a.db.put("k", n)
        segments = [segment.key for segment in head_of(world).index.segments]
        failing = world.bucket.inject(fault, "GET", segments[len(segments) * 6 // 10])
        b = world.machine("b").new_node()
        with pytest.raises(Unavailable):
            await b.join(timeout=10)
        with pytest.raises(NotRestored):
            await (await b.open(max_staleness=None, follow=False)).get("k")
        world.bucket.heal(failing)
        await b.join()
        assert (await b.db.get("k")).value == 100


@virtual
async def test_offline_reads_report_the_commit_that_they_show():
    with World() as world:
        a = await world.start("a", max_staleness=None)
        await a.db.put("k", 1)
        world.bucket.inject("outage")
        await asyncio.sleep(1000)
        record = await a.db.get("k")
        assert (record.value, record.commit) == (1, 1)


@virtual
async def test_a_confirmation_does_not_survive_a_reboot():
    with World() as world:
        a = await world.start("a")
        await a.run(a.db.sync())
        a.machine.reboot()
        world.bucket.inject("outage")
        with pytest.raises(Unavailable):
            await (await world.start("a", max_staleness=1e9, timeout=2)).db.get("k")


@virtual
async def test_a_current_read_is_current_even_if_the_clock_has_stopped():
    with World() as world:
        a, b = await world.start("a"), await world.start("b", max_staleness=0)
        b.env.clock.stop()
        for n in range(3):
            await a.db.put("k", n)
            assert (await b.db.get("k")).value == n
