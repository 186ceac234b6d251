"""The store is collected, rewound, recovered and moved under a checkout on demand, and that joins again."""

import asyncio
import io

import pytest
from msgspec.structs import replace
from on_demand.store_changes import CHANGES, rewrite_and_collect
from support.on_demand_stores import (
    TUNING,
    fetched_batches,
    fetches,
    join_again,
    on_demand,
    rows,
    scanned,
    varied_store,
)
from support.upkeep import Scribbler, fill, head_of, recover, until

from bucketlog import InvalidInput, JoinRefused, NotRestored, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("follow", [True, False])
@pytest.mark.parametrize("change", CHANGES)
@virtual
async def test_it_reads_and_writes_on_after(change, follow):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner = await on_demand(world, keep=["flags/"], follow=follow)
        assert not (await runner.db.get("k/0011")).exists
        await CHANGES[change](full)
        await full.db.sync()
        await full.db.commit(put=rows("k/", range(2500, 3100), 9))
        await runner.db.sync()
        saved = await runner.db.put("k/3000", 1)
        await full.db.sync(saved.commit, lineage=saved.lineage)
        assert await scanned(runner.db) == await scanned(full.db)
        checkout_of(full.db).local.check(thorough=True)
        assert not checkout_of(runner.db).is_whole


@pytest.mark.parametrize("change", ["collection", "move"])
@virtual
async def test_a_read_that_finds_its_parts_gone_goes_on_from_the_store_as_it_is(change):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner = await on_demand(world, follow=False, max_staleness=None)
        await CHANGES[change](full)
        assert (await runner.db.get("k/0020")).value == (await full.db.get("k/0020")).value


@virtual
async def test_many_reads_of_one_collected_piece_all_go_on():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner = await on_demand(world, follow=False, max_staleness=None)
        await rewrite_and_collect(full)
        records = await asyncio.gather(*(runner.db.get("k/0014") for _ in range(50)))
        assert records == [await full.db.get("k/0014")] * 50


@virtual
async def test_a_view_whose_parts_were_collected_gives_its_own_records_or_an_error():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        checkout = checkout_of((await on_demand(world)).db)
        view = checkout.local.view()
        old = await checkout.read(lambda _: view.get(b"k/0010"), None)
        await rewrite_and_collect(full)
        with pytest.raises(Unavailable, match="no longer keeps"):
            await checkout.read(lambda _: view.get(b"k/3010"), None)
        assert old and view.get(b"k/0010") == old


@virtual
async def test_a_scan_goes_on_at_its_commit_if_a_snapshot_from_before_that_has_replaced_its_parts():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        checkout = checkout_of((runner := await on_demand(world, keep=["flags/", "k/2"], follow=False)).db)
        await full.db.commit(put=rows("k/", range(0, 4000, 400), 8), delete=["k/3010"])
        await full.db.snapshot(full=True)
        await runner.db.sync((await full.db.put("k/3020", "before")).commit)
        batches, expected = fetched_batches(checkout), await scanned(full.db)
        found = [await anext(batches)]
        await full.db.put("k/3030", "after")
        await full.db.gc(keep_history=0)
        found += [batch async for batch in batches]
        assert checkout._local.files.state().snapshot == head_of(world).index.snapshots[-1].key
        versions = [(key.decode(), version) for keys, _, some in found for key, version in zip(keys, some, strict=True)]
        assert versions == [(key, version) for key, _, version in expected]


@virtual
async def test_an_awaited_scan_whose_parts_turn_out_to_be_collected_fetches_its_start_again():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner = await on_demand(world, keep=["flags/", "k/2"], follow=False)
        await scanned(runner.db, end="k/1500")
        await full.db.commit(put={"k/0100": 1, "k/0700": 1, "k/3010": 1})
        await runner.db.sync((await full.db.snapshot(full=True)).commit)
        await full.db.gc(keep_history=0)
        runner.db._max_staleness = None
        assert await scanned(runner.db) == await scanned(full.db)


@virtual
async def test_a_full_tail_gives_way_to_a_newer_snapshot():
    with World(tuning=replace(TUNING, tail_rounds=7)) as world:
        full = await varied_store(world)
        local = checkout_of((runner := await on_demand(world, keep=["flags/"])).db)._local
        await fill(full.db, 40, prefix="flags")
        await full.db.snapshot()
        await until(lambda: local.files.state().snapshot == head_of(world).index.snapshots[-1].key)
        before = fetches(world, runner)
        assert await scanned(runner.db, "flags/") == await scanned(full.db, "flags/")
        assert fetches(world, runner) == before and not local.needs_newer_snapshot()


@pytest.mark.parametrize("eraser", ["itself", "a short command", "the next runner", "a full neighbour"])
@virtual
async def test_an_erasure_reaches_what_was_fetched_and_kept(eraser):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        world.machine("next").beside(machine := world.machine("runner"))
        neighbour = eraser == "a full neighbour" and await world.start("next")
        runner = await on_demand(world, keep=["k/00"], follow=eraser == "itself")
        await scanned(runner.db)
        old = list(machine.cache.glob("bucketlog-fetched/*"))
        if eraser in ("itself", "a short command"):
            old += machine.path.glob(".bucketlog/shelves/*/*")
        await rewrite_and_collect(full)
        if eraser == "a short command":
            await runner.db.sync()
            await runner.db.close()
        elif eraser == "the next runner":
            await on_demand(world, "next")
        elif neighbour:
            await neighbour.db.sync()
        assert len(old) > 5
        await until(lambda: not any(path.exists() for path in old))


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize("joins", ["before the collection", "after it"])
@virtual
async def test_a_newcomer_erases_what_a_runner_that_has_gone_fetched(joins, is_full):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        world.machine("next").beside(machine := world.machine("runner"))
        async with (await on_demand(world, follow=False)).db as db:
            await scanned(db)
        old = list(machine.cache.glob("bucketlog-fetched/*"))
        await full.db.delete("k/0010")
        await full.db.snapshot(full=True)
        if joins == "after it":
            await full.db.gc(keep_history=0)
        await (world.start("next") if is_full else on_demand(world, "next"))
        if joins != "after it":
            await full.db.gc(keep_history=0)
        assert old
        await until(lambda: not any(path.exists() for path in old))


@virtual
async def test_it_never_passes_for_a_whole_copy():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        world.machine("next").beside(world.machine("runner"))
        runner = await on_demand(world, keep=["k/1"], max_staleness=None)
        checkout_of(runner.db).local.compact()
        with pytest.raises(NotRestored, match="on demand"):
            await runner.db.export(io.BytesIO())
        checkout_of((await world.start("next")).db).local.check(thorough=True)
        await full.db.close()
        del world.bucket.objects["head"]
        with pytest.raises(NotRestored, match="on demand"):
            await recover(runner)
        assert "head" not in world.bucket.objects


@pytest.mark.parametrize("loss", ["head", "rollback"])
@virtual
async def test_a_fleet_with_no_full_checkout_can_make_one_for_a_recovery(loss):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner, backup = await on_demand(world, follow=False), dict(world.bucket.objects)
        await full.db.sync((await runner.db.put("k/0010", "last")).commit)
        expected = await scanned(full.db)
        await asyncio.gather(full.db.close(), runner.db.close())
        if loss == "head":
            del world.bucket.objects["head"]
        else:
            world.bucket.objects = backup
        files = set(runner.machine.path.rglob("*"))
        with pytest.raises(Unavailable if loss == "head" else JoinRefused):
            await join_again(runner, on_demand=False)
        assert set(runner.machine.path.rglob("*")) == files
        await (helper := runner.machine.new_node()).run(helper.join(fetch_only=True))
        await recover(runner)
        assert await scanned((await world.start("newcomer")).db) == expected


@pytest.mark.parametrize("keep", [["k/"], None])
@virtual
async def test_joining_again_fetches_more_under_an_open_database(keep):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner, scribbler = await on_demand(world, max_staleness=None), Scribbler(full, "k/")
        await join_again(runner, keep or (), on_demand=keep is not None)
        await scribbler.stop()
        await runner.db.sync((await full.db.commit(put=rows("k/", range(700), 9))).commit)
        expected = await scanned(full.db, "k/")
        world.bucket.inject("outage")
        assert await scanned(runner.db, "k/") == expected
        assert checkout_of(runner.db).is_whole == (keep is None)
        checkout_of(runner.db).local.check(thorough=True)


@virtual
async def test_a_full_checkout_stays_full():
    with World(tuning=TUNING) as world:
        await join_again(full := await varied_store(world))
        assert checkout_of(full.db).local.view().is_whole


@virtual
async def test_damage_to_what_it_keeps_is_repaired():
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner = await on_demand(world, keep=["flags/"])
        for path in (*runner.machine.path.rglob("*.pieces"), *runner.machine.path.rglob("fetched/*")):
            path.write_bytes(b"damaged")
        assert await scanned(runner.db, "flags/") == await scanned(full.db, "flags/")
        checkout_of(runner.db).local.check(thorough=True)
        assert not checkout_of(runner.db).is_whole


@pytest.mark.parametrize("options", [{"keep": ["a"]}, *({"on_demand": True, "keep": bad} for bad in ("a/", [1], 1))])
@virtual
async def test_bad_prefixes_are_refused_before_anything_is_made(options):
    with World(tuning=TUNING) as world:
        await world.start("full")
        with pytest.raises(InvalidInput):
            await world.machine("runner").new_node().join(**options)
        assert not any(world.machine("runner").path.iterdir())
