"""A checkout on demand does without a lost file of the newest snapshot, if older files and the log hold its records."""

import asyncio

import pytest
from msgspec.structs import replace
from support.on_demand_stores import TUNING, on_demand, rows, scanned, varied_store
from support.upkeep import bulk_import

from bucketlog import Unavailable
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def with_a_new_snapshot(world, is_base=False):
    """Its full checkout, and the snapshot's own files, the largest first."""
    await (full := await varied_store(world)).db.snapshot(full=True)
    await full.db.commit(put=rows("k/", range(20), 7), delete=["k/0020"])
    return full, await files_made_by(world, full.db.snapshot(full=is_base))


async def files_made_by(world, work):
    older = set(world.bucket.keys("lineages/"))
    await work
    made = [key for key in world.bucket.keys("lineages/") if key not in older and "/segments/" not in key]
    return sorted(made, key=lambda key: -len(world.bucket.read(key)))


@virtual
async def test_a_read_on_demand_does_without_a_lost_layer():
    with World(tuning=TUNING) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        older = set(world.bucket.keys("lineages/"))
        await full.db.commit(put=(written := rows("k/", range(20), 7)))
        await full.db.snapshot()
        [table] = [key for key in world.bucket.keys("lineages/") if "/parts/" in key and key not in older]
        world.bucket.delete(table)
        assert (await (await world.start("newcomer")).db.get("k/0010")).value == written["k/0010"]
        runner = await on_demand(world, timeout=5)
        assert (await runner.db.get("k/0010")).value == written["k/0010"]


@pytest.mark.parametrize("joins_first", [False, True])
@pytest.mark.parametrize("loss", ["/parts/", "/snapshots/", "damage"])
@pytest.mark.parametrize("is_base", [False, True])
@virtual
async def test_it_reads_writes_and_mends_the_store_with_no_full_checkout(is_base, loss, joins_first):
    with World(tuning=TUNING) as world:
        full, files = await with_a_new_snapshot(world, is_base)
        expected = await scanned(full.db)
        await full.db.close()
        runner = joins_first and await on_demand(world, keep=["flags/"])
        for key in files:
            if loss == "damage":
                world.bucket.write(key, bytes(len(world.bucket.read(key))))
            elif loss in key:
                world.bucket.delete(key)
        db = (runner or await on_demand(world, keep=["flags/"])).db
        written, deleted, found = await asyncio.gather(db.get("k/0010"), db.get("k/0020"), scanned(db))
        assert found == expected and not deleted
        await db.put("k/0010", 1, if_version=written.version)

        await db.snapshot(full=True)
        await db.gc(keep_history=0)
        await db.verify(bucket=True)
        assert await scanned((await world.start("newcomer")).db) == await scanned(db)


@virtual
async def test_later_layers_on_a_lost_one_are_passed_over_too():
    with World(tuning=replace(TUNING, tail_rounds=4)) as world:
        full, files = await with_a_new_snapshot(world)
        runner = await on_demand(world, keep=["flags/"])
        world.bucket.delete(next(key for key in files if "/parts/" in key))
        for n in range(2):
            for key in "k/0001", "flags/0001", "other":
                await full.db.put(key, n)
            await full.db.snapshot()
            await asyncio.sleep(60)
            assert await scanned(runner.db) == await scanned(full.db)
        await runner.db.verify()


@pytest.mark.parametrize("obstacle", ["an import", "too much log"])
@virtual
async def test_a_read_fails_if_no_older_snapshot_will_serve(obstacle):
    with World(tuning=replace(TUNING, streamed_bytes=1) if obstacle == "too much log" else TUNING) as world:
        full, files = await with_a_new_snapshot(world)
        if obstacle == "an import":
            files = await files_made_by(world, bulk_import(full.db, rows("k/", range(100), 8)))
        runner = await on_demand(world)
        world.bucket.delete(table := next(key for key in files if "/parts/" in key))
        for _ in range(2):
            with pytest.raises(Unavailable, match=table):
                await runner.db.get("k/0010")
        if obstacle == "too much log":
            await runner.db.snapshot(full=True)
            assert await scanned(runner.db) == await scanned(full.db)


@virtual
async def test_an_open_view_on_demand_does_without_a_lost_layer():
    with World(tuning=TUNING) as world:
        full, files = await with_a_new_snapshot(world)
        await full.db.commit(put={"k/0011": "in its tail"}, delete=["k/0012"])
        world.bucket.delete(next(key for key in files if "/parts/" in key))
        expected = [(it.key, it.value, it.version) async for it in full.db.scan("k/")]
        view = await (await on_demand(world)).db.view()
        await full.db.commit(put={"k/0010": "after the view"}, delete=["k/0013"])
        await view.fetch(prefix="k/")
        assert [(it.key, it.value, it.version) for it in view.scan("k/")] == expected
