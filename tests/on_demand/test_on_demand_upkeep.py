"""A fleet with no full checkout does its own upkeep and combining. It leaves them to a full one that is up."""

import asyncio

import pytest
from msgspec.structs import replace
from support.on_demand_stores import TUNING, fetches, on_demand, rows, varied_store
from support.upkeep import bulk_import, head_of, joined_records, records

from bucketlog import Corrupt, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.local.merge import select
from bucketlog.maintenance.census import MARKERS, counted
from bucketlog.protocol.polling import Polling
from bucketlog.snapshots import layers
from bucketlog_lab.simulation import run, virtual
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.world import World

IN_STEPS = replace(TUNING, streamed_bytes=40_000)
UNASKED = replace(IN_STEPS, upkeep_check_s=0.5, upkeep_stagger_s=2, layer_log_bytes=6000, layer_every_s=5)
WITH_BASES = replace(UNASKED, layers_share=0.1, snapshot_least_bytes=1000, snapshot_every_s=5)


async def write_steadily(db, commits, gap_s=0.5, prefix="new/"):
    for number in range(commits):
        await db.commit(put=rows(prefix, [number]))
        await asyncio.sleep(gap_s)


def uploads(world, node):
    return sum(sent[1:3] == (node.name, "PUT") and "/parts/" in sent.key for sent in world.bucket.requests)


@pytest.mark.parametrize("streamed_bytes", [1, 40_000, 1 << 30])
@virtual
async def test_a_streamed_base_has_every_record(streamed_bytes):
    with World(tuning=replace(TUNING, streamed_bytes=streamed_bytes)) as world:
        full = await varied_store(world)
        runner = await on_demand(world)
        for change in {"put": {"a": 1, "z": 1}, "submit": [{"name": "j", "id": "j"}]}, {"delete_prefix": ["k/1"]}:
            await full.db.commit(**change)
            await runner.run(runner.db.snapshot())
            await runner.run(runner.db.gc(keep_history=0))
            assert [snapshot.is_base for snapshot in head_of(world).index.snapshots] == [True]
            assert await joined_records(world) == await records(full.db)
            await full.db.verify(bucket=True)


@virtual
async def test_a_streamed_base_sends_only_the_parts_that_changed():
    with World(tuning=IN_STEPS) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        runner = await on_demand(world)
        await runner.db.put("k/3000", 1)
        await full.db.snapshot()
        await runner.run(runner.db.gc(keep_history=0))
        assert uploads(world, runner) in (1, 2)  # with the system records'


@virtual
async def test_a_streamed_base_has_a_part_whose_changes_cancel_out():
    with World(tuning=IN_STEPS) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        runner = await on_demand(world)
        await runner.db.put("k/3000+", 1)
        await runner.db.delete("k/3000+")
        await runner.run(runner.db.snapshot(full=True))
        assert await joined_records(world) == await records(full.db)


@virtual
async def test_no_base_is_made_of_a_layer_that_lost_a_write(monkeypatch):
    def all_but_the_first(*arguments, honest=layers._changes_in):
        return select(changes := honest(*arguments), [key != b"lost" for key in changes.keys])

    with World(tuning=IN_STEPS) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        await full.db.commit(put={"lost": 1, "other": 1})
        with monkeypatch.context() as patch:
            patch.setattr(layers, "_changes_in", all_but_the_first)
            await full.db.snapshot()
        runner, before = await on_demand(world), head_of(world).index.snapshots
        with pytest.raises(Corrupt, match="in a full checkout"):
            await runner.run(runner.db.gc(keep_history=0))
        assert head_of(world).index.snapshots == before


@pytest.mark.parametrize("fault", ["missing", "corrupt_body", "short_body", "internal"])
@virtual
async def test_no_base_is_made_without_a_part(fault):
    with World(tuning=IN_STEPS) as world:
        await varied_store(world)
        runner, before = await on_demand(world), head_of(world).index.snapshots
        world.bucket.inject(fault, "GET", client=runner.name, when=lambda key: "/parts/" in key, skip=4)
        with pytest.raises(Unavailable):
            await runner.run(runner.db.snapshot(full=True))
        assert head_of(world).index.snapshots == before


@virtual
async def test_a_fleet_with_no_full_checkout_makes_layers_and_bases():
    with World(tuning=WITH_BASES) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        await full.db.close()
        runner, base, seen = await on_demand(world), head_of(world).index.base, set()
        for batch in range(12):
            await runner.run(write_steadily(runner.db, 40, prefix=f"new/{batch}/"))
            seen |= {each.is_base for each in head_of(world).index.snapshots if each.commit > base.commit}
        assert seen == {True, False}
        await runner.run(runner.db.verify(bucket=True))


@virtual
async def test_upkeep_that_is_asked_for_makes_the_base_that_is_due():
    with World(tuning=replace(WITH_BASES, upkeep_check_s=1e6)) as world:
        await varied_store(world)
        await asyncio.sleep(10)
        await (runner := await on_demand(world)).run(runner.db.keep_up())
        assert head_of(world).index.snapshots[-1].is_base


@virtual
async def test_snapshots_are_left_to_a_full_checkout_that_is_up():
    with World(tuning=UNASKED) as world:
        await (full := await varied_store(world)).db.snapshot(full=True)
        full.spawn(anext(full.db.watch("never")))
        runner, before = await on_demand(world), uploads(world, full)
        await runner.run(write_steadily(runner.db, 150))
        assert uploads(world, runner) == 0 and uploads(world, full) >= before + 3


@virtual
async def test_a_runner_does_not_begin_a_large_base_as_it_exits():
    with World(tuning=replace(IN_STEPS, snapshot_least_bytes=1000, layers_share=0.1)) as world:
        await (await varied_store(world)).db.commit(put=rows("more/", range(1500)))
        runner = await on_demand(world)
        await runner.db.put("result", 1)
        before = fetches(world, runner)
        await runner.run(runner.db.close())
        assert (fetches(world, runner), uploads(world, runner)) == (before, 0)
        await (later := await world.start("full")).db.put("result", 2)
        await later.run(later.db.close())
        assert uploads(world, later)


async def writers_on_demand(world):
    full = await varied_store(world)
    runners = [await on_demand(world, f"runner{number}") for number in range(5)]
    writing = [node.spawn(write_steadily(node.db, 40, 0, f"k/{n}")) for n, node in enumerate(runners)]
    await asyncio.sleep(1)
    return full, writing, lambda: [node for node in (full, *runners) if checkout_of(node.db).health.has_role]


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_writers_on_demand_are_combined_by_one_of_themselves(seed):
    with World(seed, TUNING, VirtualBucket(seed, profile="s3")) as world:
        full, writing, combiners = await writers_on_demand(world)
        await asyncio.sleep(2)
        [combiner] = combiners()
        assert combiner is not full
        await asyncio.gather(*writing)
        assert not (await full.db.verify()).repaired


def test_writers_are_combined_by_a_full_checkout_if_one_is_among_them():
    """It takes the role by winning a race for `head`, and about one time in fifteen that needs over ten commits."""

    async def commits_needed(seed):
        with World(seed, TUNING, VirtualBucket(seed, profile="s3")) as world:
            full, writing, combiners = await writers_on_demand(world)
            await full.run(write_steadily(full.db, commits := 10, 0))
            while combiners() != [full]:
                assert not any(each.done() for each in writing)
                await full.run(write_steadily(full.db, 1, 0))
                commits += 1
            await asyncio.gather(*writing)
            assert not (await full.db.verify()).repaired
            return commits

    assert [run(commits_needed(seed)) for seed in range(12)].count(10) >= 11


@virtual
async def test_a_runner_that_exits_is_no_longer_counted():
    def machines():
        return counted(Polling(1.0), world.bucket.keys(MARKERS), world.bucket.time(), UNASKED).machines

    with World(tuning=UNASKED) as world:
        await (full := await world.start("full")).db.set_poll_budget(1)
        runner = await on_demand(world)
        for node in full, runner:
            node.spawn(anext(node.db.watch("never"), None)).add_done_callback(
                lambda it: it.cancelled() or it.exception()
            )
        await asyncio.sleep(100)
        assert machines() == 2
        await runner.run(runner.db.close())
        assert machines() == 1


@pytest.mark.parametrize("imported", [20, 4000])
@virtual
async def test_it_imports_and_rewinds(imported):
    with World(tuning=TUNING) as world:
        full = await varied_store(world)
        runner, before, commit = await on_demand(world), await records(full.db), full.db.position.commit
        await runner.db.commit(put={"k/0000": 1}, submit=[{"name": "j", "id": "undone"}])
        await runner.run(bulk_import(runner.db, added := rows("k/", range(imported), 9)))
        values = {key: value for key, (value, _) in before.items()} | added
        assert {key: value for key, (value, _) in (await joined_records(world)).items()} == values
        await runner.run(runner.db.rewind(commit))
        assert await joined_records(world) == before
        assert (await runner.db.jobs.show("undone")).state == "cancelled" and not checkout_of(runner.db).is_whole
