"""What a checkout on demand must not download, since thousands of them share a link."""

import asyncio

import pytest
from msgspec.structs import replace
from support.expiry import keys_of, set_keeps
from support.on_demand_stores import TUNING, fetches, is_fetch, on_demand, rows, scanned, varied_store
from support.upkeep import head_of

from bucketlog.api.database import checkout_of
from bucketlog.maintenance.snapshots import take_snapshot
from bucketlog.protocol.polling import Polling
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("seed", range(3))
@virtual
async def test_it_leaves_a_short_keep_to_a_full_checkout(seed):
    with World(seed=seed, tuning=replace(TUNING, upkeep_check_s=1)) as world:
        full = await world.start("full")
        checkout = checkout_of(full.db)
        counted = Polling(machines=5000, checkouts=10_000, counted_at=checkout.clock.time())
        await checkout.commit(counted.replacing(checkout.local.view(), "a large fleet"))
        await set_keeps(full, {"t/": "30s"})
        laptops = [await on_demand(world, f"laptop-{number}") for number in range(3)]
        for batch in range(16):
            await full.db.commit(put=rows(f"t/{batch}/", range(50)))
            await asyncio.gather(asyncio.sleep(10), *(laptop.db.get("flag") for laptop in laptops))
        assert len(await keys_of(full.db)) <= 6 * 50
        assert [fetches(world, laptop) for laptop in laptops] == [0, 0, 0]
        await full.db.close()
        await asyncio.sleep(30 * 1.1 + 40 + 2 * TUNING.idle_poll_s)
        assert await keys_of(laptops[0].db) == []


@virtual
async def test_fetches_that_time_out_do_not_make_it_download_a_whole_table():
    with World(tuning=replace(TUNING, part_records=3000)) as world:
        full = await varied_store(world)
        calm, troubled = [await on_demand(world, name, follow=False, timeout=120) for name in ("calm", "troubled")]
        links = world.bucket.downlinks = {"calm": Downlink(1e9), "troubled": Downlink(1e9)}
        assert await calm.db.get("k/0010") == await full.db.get("k/0010")
        fault = world.bucket.inject("hang", "GET", when=is_fetch)
        reading = asyncio.ensure_future(troubled.db.get("k/0010"))
        await asyncio.sleep(40)
        world.bucket.heal(fault)
        assert await reading == await full.db.get("k/0010")
        assert links["troubled"].carried_bytes < 2 * links["calm"].carried_bytes


@virtual
async def test_a_move_to_a_newer_snapshot_reads_none_of_the_log_again():
    with World(tuning=replace(TUNING, inline_min_bytes=20_000, inline_max_bytes=20_000)) as world:
        full = await varied_store(world)
        laptop = await on_demand(world, follow=False)
        await full.db.commit(put=rows("t/", range(100)))
        await take_snapshot(checkout_of(full.db), as_base=False)
        for number in range(200):  # the first of these polls brings rounds from both sides of the snapshot
            await laptop.db.sync()
            await full.db.commit(put=rows("later/", [number]))
        world.bucket.requests.clear()
        await checkout_of(laptop.db)._log.fetcher.hold((b"flags/",))  # so its own tail will not do
        asked = [sent.key for sent in world.bucket.requests if sent[1] == laptop.name]
        assert any("/snapshots/" in key for key in asked) and not any("/segments/" in key for key in asked)
        assert await scanned(laptop.db) == await scanned(full.db)


@virtual
async def test_a_crowd_that_never_ends_leaves_layers_to_join_from():
    with World(tuning=replace(TUNING, upkeep_check_s=1, upkeep_crowd=2, layer_log_bytes=5000)) as world:
        full = await varied_store(world)
        await full.db.snapshot()
        await full.db.close()
        writers = [await world.start(f"writer-{number}") for number in range(4)]
        before = head_of(world).index.snapshots[-1]

        async def keep_writing(node):
            while head_of(world).index.snapshots[-1] == before:
                await node.db.add(node.name, 1)
                await asyncio.sleep(0.2)

        async with asyncio.timeout(100):
            await asyncio.gather(*(node.run(keep_writing(node)) for node in writers))
        assert head_of(world).combining.crowd >= 2
