"""A write counts as saved only when it is in the bucket, and a doubtful one is never called refused."""

import asyncio
import shutil

import pytest
from support.upkeep import head_of

from bucketlog import Conflict, OutcomeUnknown, Unavailable
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def value_on_a_new_checkout(world, key):
    return (await (await world.start(f"new-{len(world.machines)}")).db.get(key)).value


@virtual
async def test_saved_writes_survive_the_loss_of_their_checkout():
    with World(tuning=Tuning(seal_bytes=600, inline_min_bytes=300, inline_recent_s=0)) as world:
        a = await world.start("a")
        for n in range(40):
            await a.run(a.db.put(f"k{n}", n))
        a.crash()
        shutil.rmtree(a.machine.path)
        b = await world.start("b")
        assert {record.value async for record in b.db.scan()} == set(range(40))
        assert head_of(world).index.segments


@pytest.mark.parametrize("fault", ["lost_reply", "applied_500", "resent", "hang_reply", "conflict", "internal"])
@virtual
async def test_a_doubtful_swap_is_settled_by_the_log_and_applied_once(fault):
    with World() as world:
        a = await world.start("a")
        world.bucket.inject(fault, "PUT", "head", count=1)
        saved = await a.db.commit(add={"n": 1}, expect={"n": 0})
        assert (saved.commit, await value_on_a_new_checkout(world, "n")) == (1, 1)


@virtual
async def test_iceberg_a_commit_that_lands_after_its_timeout_is_never_called_refused():
    with World() as world:
        a = await world.start("a", timeout=5)
        held = world.bucket.inject("hold", "PUT", "head", count=1)
        write = asyncio.create_task(a.db.commit(add={"n": 1}))
        await held.reached()
        missing = world.bucket.inject("missing", "GET")
        with pytest.raises(OutcomeUnknown) as unknown:
            await write
        held.release()
        world.bucket.heal(missing)
        await asyncio.sleep(1)
        outcome = await a.db.outcome(unknown.value.id)
        assert (outcome.saved, outcome.commit, await value_on_a_new_checkout(world, "n")) == (True, 1, 1)


@virtual
async def test_settling_an_undecided_write_stops_it_from_landing_later():
    with World() as world:
        a, b = await world.start("a", timeout=5), await world.start("b")
        held = world.bucket.inject("hold", "PUT", "head", client="a")
        with pytest.raises(OutcomeUnknown) as unknown:
            await a.db.put("k", 1)
        assert not (await b.db.outcome(unknown.value.id)).saved
        held.release()
        await asyncio.sleep(5)
        assert await value_on_a_new_checkout(world, "k") is None
        assert not (await a.db.outcome(unknown.value.id)).saved


@virtual
async def test_a_write_that_runs_out_of_time_is_withdrawn_if_the_log_can_be_reached():
    with World() as world:
        a = await world.start("a", timeout=10)
        failing = world.bucket.inject("late_write", "PUT", "head", seconds=60)
        asyncio.get_running_loop().call_later(8, world.bucket.heal, failing)
        try:
            await a.db.put("k", 1)
        except (Unavailable, OutcomeUnknown) as error:
            ending = error
        await asyncio.sleep(100)
        assert isinstance(ending, Unavailable)
        assert await value_on_a_new_checkout(world, "k") is None


@virtual
async def test_a_paused_writer_cannot_overwrite_what_was_saved_meanwhile():
    with World() as world:
        a, b = await world.start("a", timeout=600), await world.start("b")
        held = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        write = a.spawn(a.db.put("k", "a", if_absent=True))
        await held.reached()
        a.pause()
        await b.db.put("k", "b")
        held.release()
        a.resume()
        with pytest.raises(Conflict):
            await write
        assert await value_on_a_new_checkout(world, "k") == "b"


@virtual
async def test_a_write_saved_onto_a_full_disk_is_reported_saved_and_read_back_or_refused():
    with World() as world:
        a = await world.start("a")
        held = world.bucket.inject("hold_reply", "PUT", "head", count=1)
        write = asyncio.create_task(a.db.put("k", 1))
        await held.reached()
        free_bytes, a.env.free_bytes = a.env.free_bytes, 0
        held.release()
        assert (await write).commit == 1
        with pytest.raises(Exception, match=r"disk|space"):
            await a.db.get("k")
        a.env.free_bytes = free_bytes
        assert (await a.db.get("k")).value == 1


@virtual
async def test_a_large_commit_is_atomic_and_kept_out_of_head():
    with World(tuning=Tuning(attachment_bytes=1000)) as world:
        a, b = await world.start("a"), await world.start("b", max_staleness=0)
        await a.db.put("k0007", "old")
        saved = await a.db.commit(put={f"k{n:04}": f"{n**9:x}" for n in range(3000)}, add={"n": 1})
        assert {record.version async for record in b.db.scan()} == {saved.commit}
        assert len(world.bucket.read("head")) < 2000
