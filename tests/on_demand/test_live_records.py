"""Layers keep a deletion for each lease and job that has come and gone. A checkout on demand is spared them."""

import pytest
from msgspec.structs import replace
from support.on_demand_stores import TUNING, fetches, on_demand, rows, varied_store
from support.upkeep import head_of

from bucketlog import Corrupt
from bucketlog.api.database import checkout_of
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import END, SYSTEM, Writes
from bucketlog.snapshots import live_records
from bucketlog.snapshots.layers import upload_layered
from bucketlog.snapshots.uploads import Uploader
from bucketlog.stored_log.snapshots import read_manifest
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World


async def write(node, keys, value):
    keys = [SYSTEM + key.encode() for key in keys]
    await checkout_of(node.db).commit(Request(Writes(keys, [value] * len(keys))))


async def add_layer(node):
    head = await (checkout := checkout_of(node.db)).head()
    uploaded = await upload_layered(checkout, Uploader(checkout.client), head)
    await checkout.commit(Request(edit=uploaded.edit(head.position, head.index, checkout.clock.time())))


async def churned_store(world, lasting="jobs/id/"):
    full = await varied_store(world)
    for turn in range(3):
        passing = [f"{kind}/{id}" for kind in ("a", "z") for id in rows("", range(500), turn).values()]
        await write(full, [*passing, f"a/{turn}", f"{lasting}{turn}", f"z/{turn}"], b"1")
        await write(full, [*passing, f"z/{turn - 1}"], None)
        await add_layer(full)
    await write(full, ["z/last"], b"1")
    return full


async def system_records(node):
    return await checkout_of(node.db).read(lambda view: list(view.scan(SYSTEM, END)), 0)


@virtual
async def test_a_join_fetches_no_deletions_and_has_every_system_record():
    with World(tuning=TUNING) as world:
        full = await churned_store(world)
        link = world.bucket.downlinks["runner"] = Downlink(1e9)
        runner = await on_demand(world)
        assert link.carried_bytes < head_of(world).index.snapshots[-1].layer_bytes / 8 and not fetches(world, runner)
        assert await system_records(runner) == await system_records(full)


@virtual
async def test_a_join_asks_no_layer_even_if_each_has_only_one_system_record():
    with World(tuning=replace(TUNING, fetch_ahead_bytes=32 << 10)) as world:
        full = await varied_store(world)
        for turn in range(3):
            await write(full, [f"a/{turn}"], b"1")
            await add_layer(full)
        runner = await on_demand(world)
        assert not fetches(world, runner)
        assert await system_records(runner) == await system_records(full)


@virtual
async def test_they_outlast_a_collection_and_a_move():
    with World(tuning=replace(TUNING, collect_grace_s=0)) as world:
        full = await churned_store(world, lasting="b/")
        await full.db.gc()
        await full.db.move("s3://elsewhere/store")
        await full.db.verify(bucket=True)
        checkout = checkout_of(full.db)
        assert (await read_manifest(checkout.client, (await checkout.head()).index.snapshots[-1])).live


@virtual
async def test_verify_finds_wrong_ones(monkeypatch):
    with World(tuning=TUNING) as world:
        full, streams = await churned_store(world), live_records._streams
        with monkeypatch.context() as patch:
            patch.setattr(live_records, "_streams", lambda tables: streams(tables[:-1]))
            await add_layer(full)
        with pytest.raises(Corrupt, match="live records"):
            await full.db.verify(bucket=True)
