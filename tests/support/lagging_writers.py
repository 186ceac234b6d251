"""Writers whose links are slow, narrow or behind the log."""

import asyncio
from contextlib import asynccontextmanager

from support.busy_transactions import repeat

from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.bucket import Downlink
from bucketlog_lab.simulation.world import World

LAG_S = 20
WINDOW_ROUNDS = 64


async def keep_writing(node):
    while True:
        await node.db.put(node.name, node.env.random.randbytes(300).hex())
        await asyncio.sleep(0.3)


@asynccontextmanager
async def behind(lag_s=LAG_S, **options):
    """Three near writers keep the log busy, and each download of the far one takes that long."""
    with World(tuning=Tuning(window_rounds=WINDOW_ROUNDS), bucket=VirtualBucket(profile="s3")) as world:
        world.bucket.distances_s["far"] = 0.2
        world.near = [await world.start(f"near{n}") for n in range(3)]
        far = await world.start("far", **options)
        await far.run(far.db.commit(put={"n": 1, "old/a": 1, "old/b": 1}))
        world.load = [node.spawn(keep_writing(node)) for node in world.near]
        await asyncio.sleep(3)
        world.link = world.bucket.inject("drip_body", "GET", client="far", seconds=lag_s, spared_bytes=1024)
        await asyncio.sleep(3)
        yield world, far


async def promptly(node, call, within_s=2):
    began_at = true_time()
    try:
        return await node.run(call)
    finally:
        assert true_time() - began_at < within_s


@virtual
async def longest_wait_of_ten_writers(seed, distance_s, readers_wait):
    async def write(node):
        for _ in range(5):
            began_at = true_time()
            await node.db.commit(add={"n": 1})
            waits.append(true_time() - began_at)

    with World(seed) as world:
        world.bucket.profile, world.bucket.is_behind_proxy, waits = "s3", True, []
        (await world.start("founder")).crash()
        world.bucket.is_behind_proxy = readers_wait
        nodes = [await world.start(f"far{n}", timeout=120) for n in range(10)]
        world.bucket.distances_s |= {node.name: distance_s for node in nodes}
        await asyncio.gather(*(node.spawn(write(node)) for node in nodes))
        return max(waits)


async def beside_two_writers(world):
    laptop = await world.start("laptop")
    for name in "ab":
        repeat(await world.start(name), lambda db, n: db.put("team", n), 0.5)
    await asyncio.sleep(4)
    await laptop.run(laptop.db.put("first", 1))
    return laptop


def burst(world, node, count):
    return [node.spawn(node.db.put(f"k/{n}", world.bucket.random.randbytes(10_000).hex())) for n in range(count)]


def narrow_uplink(node):
    async def put_slowly(key, body, **options):
        await uplink.carry(len(body), node.bucket.traffic)
        return await put(key, body, **options)

    uplink, put, node.bucket.put = Downlink(600_000), node.bucket.put, put_slowly


async def put_behind_a_slow_post(world, first_key, second_key):
    laptop = await beside_two_writers(world)
    slow = world.bucket.inject("latency", "PUT", client="laptop", seconds=0.8)
    first = laptop.spawn(laptop.db.put(first_key, "first"))
    await asyncio.sleep(0.2)
    world.bucket.heal(slow)
    return await asyncio.gather(first, laptop.spawn(laptop.db.put(second_key, "second")))
