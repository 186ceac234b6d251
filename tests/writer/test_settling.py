"""However many writes were abandoned, and however many wait for them, they are settled once."""

import asyncio

import pytest

from bucketlog import Error, OutcomeUnknown, Unavailable
from bucketlog.local.disk import add_flag
from bucketlog.protocol.frames import ID_BYTES
from bucketlog.replica.log import Log
from bucketlog.writer.call.interruptions import numbers
from bucketlog.writer.call.unsettled import UnsettledWrites
from bucketlog.writer.settling import Settler
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

BURST = 200


@pytest.fixture
def world():
    with World() as world:
        yield world


async def restarted_after_a_killed_burst(world, fault, **options):
    a = await world.start("a", follow=False)
    await a.run(a.db.put("first", 1))  # or its lock would outlive a crash
    held = world.bucket.inject(fault, "PUT", "head", count=1)
    for n in range(BURST):
        a.spawn(a.db.put(f"k/{n}", "old"))
    await held.reached()
    a.crash()
    return await world.start("a", follow=False, max_staleness=0, **options), held


@pytest.mark.parametrize("fault", ["hold", "hold_reply"])
@pytest.mark.parametrize("kind", ["put", "transact"])
@virtual
async def test_a_killed_burst_is_settled_in_one_pass_for_all_later_writes(world, monkeypatch, kind, fault):
    def write(key):
        return a.db.put(key, "new") if kind == "put" else a.db.transact(lambda tx: tx.put(key, "new"))

    def ids(*arguments, real=UnsettledWrites.ids, **options):
        listed.append(len(found := real(*arguments, **options)))
        return found

    def rounds(log, *span, real=Log.rounds):
        passes.append(span)
        return real(log, *span)

    a, held = await restarted_after_a_killed_burst(world, fault)
    b = await world.start("b")
    for _ in range(5):
        await b.db.add("n")
    listed, passes = [], []
    monkeypatch.setattr(UnsettledWrites, "ids", ids)
    monkeypatch.setattr(Log, "rounds", rounds)
    await asyncio.gather(*(write(f"k/{n}") for n in range(BURST)))
    assert BURST <= sum(listed) <= 5 * BURST
    assert len(passes) < 20
    held.release()
    await asyncio.sleep(5)
    assert [record.value async for record in a.db.scan("k/")] == ["new"] * BURST


@virtual
async def test_a_write_that_waits_for_a_pass_hears_that_its_database_has_closed(world):
    a, _ = await restarted_after_a_killed_burst(world, "hold")
    await a.db.sync()
    cancellations = world.bucket.inject("hold", "PUT", "head")
    writing = a.spawn(a.db.put("k/0", "new"))
    await cancellations.reached()
    await a.db.close()
    with pytest.raises(Error, match="closed"):
        await writing


@pytest.mark.parametrize("settling_s", [3, 6, 7, 8, 9])
@virtual
async def test_the_time_that_a_write_spends_settling_counts_against_its_timeout(world, monkeypatch, settling_s):
    async def slowly_before_an_outage(settler, ids, real=Settler._settle):
        await asyncio.gather(real(settler, ids), asyncio.sleep(settling_s))
        world.bucket.inject("hold", "PUT")

    a, _ = await restarted_after_a_killed_burst(world, "hold", timeout=10)
    monkeypatch.setattr(Settler, "_settle", slowly_before_an_outage)
    began_at = true_time()
    with pytest.raises((Unavailable, OutcomeUnknown)):
        await a.run(a.db.put("k/0", "new"))
    assert 8 <= true_time() - began_at < 10.1


def test_a_look_that_found_nothing_serves_only_the_writes_that_were_called_before_it(tmp_path):
    unsettled, called_before = UnsettledWrites(tmp_path), next(numbers)
    assert not unsettled.has_any(called_before)
    add_flag(tmp_path / "doubts", bytes(range(ID_BYTES)).hex())  # as by another process
    assert not unsettled.has_any(called_before)
    assert unsettled.has_any(next(numbers))


def test_a_look_that_found_nothing_ends_when_another_database_of_the_process_abandons_a_write(tmp_path):
    unsettled, called_before = UnsettledWrites(tmp_path), next(numbers)
    assert not unsettled.has_any(called_before)
    UnsettledWrites(tmp_path).add(bytes(range(ID_BYTES)))
    assert unsettled.has_any(called_before)
