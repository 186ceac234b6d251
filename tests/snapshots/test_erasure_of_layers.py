"""An erased value is left neither in a layer, nor in a base that a layer covers."""

import asyncio

import pytest
from support.erasures import SECRET, files_with_secret, held_at_its_parts, objects_with_secret
from support.layered_stores import LAYERED, LAYERED_UNASKED, add_layers, with_a_base
from support.upkeep import Scribbler, bulk_import, head_of, joined_records, records, until

from bucketlog import Conflict
from bucketlog.api.database import checkout_of
from bucketlog.protocol.index import RaiseFloor
from bucketlog.protocol.proposals import Request
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def bury_and_delete(db, place="layer"):
    await db.put("token", SECRET)
    await db.snapshot(full=place == "base")
    await add_layers(db, 5 if place == "merged layer" else 1)
    await db.delete("token")


@pytest.mark.parametrize("place", ["base", "layer", "merged layer"])
@virtual
async def test_it_leaves_the_bucket_and_a_checkout_that_joined_from_the_layers(place):
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        await bury_and_delete(db, place)
        assert (await db.snapshot()).layers
        joined = await world.start("joined")
        plan, done = await db.gc(keep_history=0, dry_run=True), await db.gc(keep_history=0)
        assert plan.oldest_commit == done.oldest_commit
        await joined.db.sync()
        await asyncio.sleep(60)
        assert objects_with_secret(world) == files_with_secret(world.folder) == []
        assert await joined_records(world) == await records(db)


@pytest.mark.parametrize("lands", ["before the collection", "after it"])
@virtual
async def test_a_merge_of_layers_that_outlasts_the_erasures_base_leaves_nothing_of_the_value(lands):
    with World(tuning=LAYERED) as world:
        a, b = await with_a_base(world), await world.start("b", follow=False)
        await a.db.put("token", SECRET)
        await add_layers(a.db, 3)
        await a.db.put("more", 1)
        merging, upload = await held_at_its_parts(world, b, b.db.snapshot())
        await a.db.delete("token")
        await a.db.snapshot(full=True)
        if lands == "before the collection":
            upload.release()
            await merging
        await a.db.gc(keep_history=0)
        world.bucket.heal()
        await merging
        assert objects_with_secret(world) == []
        assert await joined_records(world) == await records(a.db)


@virtual
async def test_a_slow_base_that_replaces_the_users_snapshot_does_not_spoil_the_erasure():
    with World(tuning=LAYERED) as world:
        a, b = await with_a_base(world), await world.start("b", follow=False)
        await a.db.put("token", SECRET)
        rewriting, _ = await held_at_its_parts(world, b, b.db.snapshot(full=True))
        await a.db.delete("token")
        mine = await a.db.snapshot()
        world.bucket.heal()
        assert (await rewriting).commit == head_of(world).index.snapshots[-1].commit < mine.commit
        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == []


@virtual
async def test_frequent_layers_do_not_starve_an_erasure_whose_base_is_slow():
    with World(tuning=LAYERED_UNASKED) as world:
        a, b = await with_a_base(world), await world.start("b")
        await bury_and_delete(a.db, "base")
        await a.db.snapshot()
        writing = Scribbler(b, "busy/", 50)
        world.bucket.inject("latency", "PUT", seconds=3, client=a.name, when=lambda key: "/parts/" in key)
        await a.db.gc(keep_history=0)
        await writing.stop()
        assert sum(it.client == b.name and "/snapshots/" in it.key for it in world.bucket.requests) > 2
        assert objects_with_secret(world) == []


@virtual
async def test_no_edit_lets_the_history_begin_at_layers():
    with World(tuning=LAYERED) as world:
        db = (await with_a_base(world)).db
        await add_layers(db, 1)
        empty, base, _ = (ref.key for ref in head_of(world).index.snapshots)
        for dropped in [empty, base], [base]:
            with pytest.raises(Conflict):
                await checkout_of(db).commit(Request(edit=RaiseFloor(1, dropped)))


@pytest.mark.parametrize("fault", ["hang", "hang_reply"])
def test_an_erasure_that_is_killed_at_any_request_is_finished_by_the_next(fault):
    @virtual
    async def attempt(requests):
        with World(tuning=LAYERED) as world:
            doomed = await with_a_base(world)
            await bury_and_delete(doomed.db)
            await doomed.db.snapshot()
            expected = await records(doomed.db)
            hang = world.bucket.inject(fault, client=doomed.name, skip=requests)
            working = doomed.spawn(doomed.db.gc(keep_history=0))
            await until(lambda: working.done() or hang.fired)
            doomed.crash()
            world.bucket.heal()
            assert await joined_records(world) == expected
            await (db := (await world.start("a", follow=False)).db).gc(keep_history=0)
            assert objects_with_secret(world) == []
            await db.verify(bucket=True)
            return hang.fired

    requests = 0
    while attempt(requests):
        requests += 1
    assert requests > 20


@pytest.mark.parametrize("lands", ["before the base", "before the collection", "after it"])
@pytest.mark.parametrize("reset", ["import", "rewind"])
@virtual
async def test_a_resets_layer_does_not_keep_the_base_that_holds_the_value(reset, lands):
    with World(tuning=LAYERED) as world:
        a, b = await with_a_base(world), await world.start("b", follow=False)
        await bury_and_delete(a.db, "base")
        last = (await a.db.put("undone", 1)).commit
        work = b.db.rewind(last - 1) if reset == "rewind" else bulk_import(b.db, {"k/0001": 1, "k/0041": 2, "z": 3})
        resetting, upload = await held_at_its_parts(world, b, work)
        steps = {"before the base": a.db.snapshot(full=True), "before the collection": a.db.gc(keep_history=0)}
        for name, step in (steps | {"after it": a.db.sync()}).items():
            if name == lands:
                world.bucket.heal(upload)
                await asyncio.wait([resetting])
            await step
        assert not resetting.exception() or (reset, lands) == ("rewind", "after it")
        assert objects_with_secret(world) == []
        assert await joined_records(world) == await records(a.db)


@virtual
async def test_a_reader_takes_back_a_spare_that_landed_after_the_erasure_with_no_reply():
    with World(tuning=LAYERED) as world:
        world.bucket.is_behind_proxy = True
        a = await with_a_base(world)
        writer, reader = [await world.start(name, follow=False) for name in ("writer", "reader")]
        spare = world.bucket.inject("hang", "PUT", "lineages/", client="writer")
        writer.spawn(writer.db.put("secret", SECRET))
        await spare.reached()
        writer.crash()
        spare = world.bucket.inject("late_write", "PUT", "lineages/", client="reader", seconds=10, count=1)
        syncing = reader.spawn(reader.db.sync())
        await spare.reached()
        reader.pause()
        await a.db.delete("secret")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await asyncio.sleep(10)
        assert objects_with_secret(world)
        reader.resume()
        await syncing
        assert objects_with_secret(world) == []
