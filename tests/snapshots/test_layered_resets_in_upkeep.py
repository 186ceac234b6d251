"""Recovery and upkeep in a store whose imports and rewinds are layers."""

import asyncio
from random import Random

import pytest
from support.layered_stores import LAYERED, add_layers, newest_manifest, with_a_base
from support.upkeep import ON_REQUEST, at_amazon, bulk_import, head_of, joined_records, records, recover

from bucketlog.local.merge import merge, without_deletions
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

DAY_S = 86400


async def reset_by(kind, db):
    await (db.rewind(db.position.commit - 1) if kind == "rewind" else bulk_import(db, {"k/0001": 1, "z": 2}))
    await db.put("last", 1)
    await asyncio.sleep(1)


@pytest.mark.parametrize("fault", ["missing", "wrong"])
@pytest.mark.parametrize("kind", ["import", "rewind"])
@virtual
async def test_a_recovery_needs_only_a_resets_own_layer(kind, fault, monkeypatch):
    with World(tuning=LAYERED) as world:
        db, behind = (await with_a_base(world)).db, await world.start("behind", follow=False)
        with monkeypatch.context() as patch:
            if fault == "wrong":
                patch.setattr("bucketlog.snapshots.layers.require_merge_of", lambda *_: None)
                patch.setattr("bucketlog.snapshots.layers.merge", lambda streams: without_deletions(merge(streams)))
            await add_layers(db, 1)
        beneath = newest_manifest(world).tables
        await db.put("undone", 1)
        await reset_by(kind, db)
        expected = await records(db)
        for key in "head", *(table.key for table in beneath if fault == "missing"):
            world.bucket.delete(key)
        await recover(behind)
        assert await joined_records(world) == expected


@pytest.mark.parametrize("tuning", [ON_REQUEST, LAYERED], ids=["bases", "layers"])
@pytest.mark.parametrize("kind", ["import", "rewind"])
@virtual
async def test_a_recovery_that_passes_a_reset_makes_no_other_checkout_keep_its_old_copy(kind, tuning):
    """No erasure reaches a kept copy."""
    with World(tuning=tuning) as world:
        db = (await with_a_base(world)).db
        behind, other = [await world.start(name, follow=False) for name in ("behind", "other")]
        await db.put("first", 1)
        await db.put("undone", 1)
        await reset_by(kind, db)
        world.bucket.delete("head")
        await recover(behind)
        await other.db.sync()
        assert "last" in await records(other.db) and not list(other.machine.path.rglob("kept"))


@virtual
async def test_history_moves_on_in_a_store_that_only_takes_imports():
    with at_amazon(tuning=Tuning(layered_least_bytes=1, snapshot_least_bytes=20_000)) as world:
        node, random, commits = await world.start("a", follow=False), Random(0), []
        await node.db.gc(keep_history=2 * DAY_S, remember=True)
        for day in range(10):
            world.bucket.clock_error_s = node.machine.clock.wall_error_s = day * DAY_S
            await node.db.sync()
            values = {f"k{n}": random.randbytes(100).hex() for n in range(0, 1000, 4 if day else 1)}
            commits.append(await bulk_import(node.db, values))
            await node.db.keep_up()
        snapshots = head_of(world).index.snapshots
        assert snapshots[0].commit >= commits[5] and snapshots[-1].layer_bytes < snapshots[-1].size / 2


@virtual
async def test_imports_that_leave_upkeep_no_time_make_a_base_themselves():
    with World(tuning=Tuning(layered_least_bytes=1)) as world:
        db, random = (await world.start("a", follow=False)).db, Random(0)
        for step in 1, *[4] * 12:
            await bulk_import(db, {f"k{n}": random.randbytes(100).hex() for n in range(0, 1000, step)})
            index = head_of(world).index
            assert index.snapshots[-1].layer_bytes < 1.5 * index.base.size
