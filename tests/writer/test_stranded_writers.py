"""A writer gets through though its link is slow, or the combiner cannot judge its write."""

import asyncio

import pytest
from support.busy_transactions import repeat
from support.on_demand_stores import on_demand, rows

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@virtual
async def test_combiners_that_cannot_fetch_a_file_keep_no_full_checkout_from_writing(world):
    world.bucket.profile = "s3"
    full = await world.start("full", follow=False)
    await full.db.commit(put=rows("p/", range(9000)))
    await full.db.snapshot()
    await full.db.gc(keep_history=0)
    for name in "defg":
        node = await on_demand(world, name, keep=["w/"])
        await node.run(node.db.put("w/1", 0))
        world.bucket.inject("slow_down", "GET", client=name, when=lambda key: "/parts/" in key)
        repeat(node, lambda db, n: db.put("w/1", n))
    world.bucket.distances_s["full"] = 0.1
    for key in rows("p/", range(1000, 7000, 1000)):
        await asyncio.sleep(3)
        saved, _ = await asyncio.wait([full.spawn(full.db.put(key, 1))], timeout=8)
        assert saved, "a put was still waiting after 8 s"


@pytest.mark.parametrize("seed", range(50))
@virtual
async def test_concurrent_puts_get_through_a_slow_uplink_beside_other_writers(seed):
    async def put_slowly(key, body, **options):
        await uplink.carry(len(body), laptop.bucket.traffic)
        return await put(key, body, **options)

    with World(seed) as world:
        world.bucket.profile = "s3"
        laptop, uplink = await world.start("laptop"), Downlink(125_000)
        for name in "ab":
            repeat(await world.start(name), lambda db, n: db.put("team", n), 0.5)
        await asyncio.sleep(4)
        put, laptop.bucket.put = laptop.bucket.put, put_slowly
        await laptop.run(laptop.db.put("first", 1))
        puts = [laptop.spawn(laptop.db.put(f"k/{n}", world.bucket.random.randbytes(10_000).hex())) for n in range(100)]
        async with asyncio.timeout(45):
            await asyncio.gather(*puts)
        assert uplink.carried_bytes < 2_300_000
