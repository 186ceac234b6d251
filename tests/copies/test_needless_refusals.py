"""A recovery strands no checkout that has lost no commit."""

import asyncio

import pytest
from support.places import recover_to
from support.upkeep import ON_REQUEST, fill, lose_spares, records

from bucketlog import Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_a_checkout_behind_a_lineage_that_nothing_names_any_more_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, asleep = [await world.start(name, follow=False) for name in ("a", "asleep")]
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        await a.db.rewind(2)
        await fill(a.db, 50)
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        world.bucket.objects.clear()
        await recover_to(a, None)
        expected = await records(a.db)
        assert await records(asleep.db) == expected


@virtual
async def test_a_wiped_copy_is_repaired_if_the_round_that_the_bucket_lost_held_no_commit(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await b.db.put("k", 1)
        expected = await records(a.db)
        await b.db.snapshot()
        await asyncio.sleep(5)  # for its spare to land
        world.bucket.objects.clear()
        await recover_to(a, None)
        assert await records(b.db) == expected
        database = type(b.db._checkout._local.files.database)
        await b.db.close()
        monkeypatch.setattr(database, "furthest_position", lambda _: None)  # the tables of 0.2.0 name none
        (log := b.machine.path / ".bucketlog/state/log").write_bytes(bytes(log.stat().st_size))
        assert await records((await world.start("b", follow=False)).db) == expected


@virtual
async def test_a_checkout_between_two_rewinds_that_a_recovery_leapt_over_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, between, asleep = [await world.start(name, follow=False) for name in ("a", "between", "asleep")]
        await asleep.db.put("first", 1)
        await asyncio.sleep(5)
        world.bucket.delete("head")
        await recover_to(a, None)
        for node in between, a:
            saved = await node.db.put(node.name, 1)
            await node.db.put("undone", 1)
            await node.db.rewind(saved.commit)
        await asyncio.sleep(5)
        world.bucket.delete("head")
        await recover_to(asleep, None)
        assert await records(between.db) == await records(asleep.db)


@pytest.mark.parametrize("lost_to", ["a rollback", "a recovery"])
@virtual
async def test_a_rewind_does_not_forgive_a_checkout_whose_write_was_lost_before_it(lost_to):
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await fill(a.db, 3)
        objects = dict(world.bucket.objects)
        await b.db.put("saved", 1)
        await lose_spares(world)
        world.bucket.objects = objects
        if lost_to == "a recovery":
            world.bucket.delete("head")
            await recover_to(a, None)
        await a.db.rewind(a.db.position.commit)
        await fill(a.db, 50)
        world.bucket.objects.clear()
        await recover_to(a, None)
        with pytest.raises(Diverged):
            await b.db.sync()
