"""What a follower downloads, and a writer uploads, is in proportion to the change. Time here is virtual."""

import asyncio
from random import Random

import pytest

from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


def count_downloads(node):
    sizes, get = [], node.bucket.get

    async def counting(key, **options):
        reply = await get(key, **options)
        sizes.append(len(getattr(reply, "body", b"")))
        return reply

    node.bucket.get = counting
    return sizes


def log_bytes(world):
    return HeadBytes(world.bucket.read("head")).header.position.log_bytes


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("gap_s", "value_bytes", "distance_s", "poll_interval"),
    [(0.5, 200, 0.04, None), (0.02, 8000, 0.2, None), (0.02, 8000, 0.2, 3), (0.5, 200, 0.04, 15)],
)
@virtual
async def test_a_follower_downloads_little_more_than_the_log(gap_s, value_bytes, distance_s, poll_interval, seed):
    with World(tuning=Tuning(upkeep_check_s=1e6), bucket=VirtualBucket(seed, profile="s3")) as world:
        world.bucket.distances_s["follower"] = distance_s
        writer, random = await world.start("writer", follow=False), Random(0)
        follower = await world.start("follower", poll_interval=poll_interval)
        follower.spawn(anext(follower.db.watch("never")))
        sizes = count_downloads(follower)
        for _ in range(300):
            await asyncio.sleep(random.expovariate(1 / gap_s))
            saved = await writer.db.put("k", random.randbytes(random.randrange(value_bytes, 2 * value_bytes)).hex())
        await asyncio.sleep(2 * (poll_interval or 1))
        assert follower.db.position.commit == saved.commit
        assert sum(sizes) < 1.3 * log_bytes(world)


@pytest.mark.parametrize("meanwhile", [0, 1, 5, 40])
@virtual
async def test_the_rounds_are_found_in_a_head_whose_origin_moves_during_the_poll(meanwhile):
    with World(tuning=Tuning(inline_recent_s=0, seal_bytes=1)) as world:
        writer, random = await world.start("writer", follow=False), Random(0)
        follower = await world.start("follower", follow=False)

        async def write(count):
            for _ in range(count):
                await writer.db.put(f"k{random.randrange(9)}", random.randbytes(3000).hex())

        await write(12)
        await follower.db.sync()
        await write(3)
        hold = world.bucket.inject("hold", "GET", "head", client="follower", count=1)
        syncing = follower.spawn(follower.db.sync())
        await asyncio.sleep(0.05)
        await write(meanwhile)
        world.bucket.heal(hold)
        assert hold.fired and (await syncing).commit == 15 + meanwhile
        checkout_of(follower.db).local.check(thorough=True)


@virtual
async def test_a_fast_writer_does_not_upload_hundreds_of_rounds_with_each():
    with World(bucket=VirtualBucket(0, latency_s=0.001)) as world:
        writer, random = await world.start("writer", follow=False), Random(0)
        for number in range(2000):
            await writer.db.put(f"k{number}", random.randbytes(200).hex())
        assert world.bucket.bytes["PUT"] < 90 * log_bytes(world)


@pytest.mark.parametrize(("undone", "is_busy"), [(3, False), (3, True), (30_000, False)])
@virtual
async def test_a_small_rewind_costs_a_follower_what_it_changed(undone, is_busy):
    with World(tuning=Tuning(upkeep_check_s=1e6)) as world:
        writer, random = await world.start("writer", follow=False), Random(0)
        await writer.db.commit(put={f"k{n}": random.randbytes(100).hex() for n in range(20_000)})
        size = (await writer.db.snapshot()).size
        for number in range(5):  # which `head` still holds, and the follower need not read again
            await writer.db.put(f"recent{number}", random.randbytes(20_000).hex())
        good = await writer.db.put("k7", "since the snapshot")
        follower, other = await world.start("follower", follow=False), await world.start("other", follow=False)
        before = [(record.key, record.value, record.version) async for record in await writer.db.scan()]
        await writer.db.commit(put={f"k{7 * n}": "wrong" for n in range(undone)} | {"new": 1}, delete=["k1"])
        await follower.db.sync()
        sizes, writer.env.offload_s = count_downloads(follower), 0.1
        rewinding = writer.spawn(writer.db.rewind(good.commit))
        for number in range(4 * is_busy):
            await asyncio.sleep(0.08)
            await other.db.put(f"k{number}00", "meanwhile")
        assert (await rewinding).commit == (await follower.db.sync()).commit
        assert sum(sizes) < size / (100 if undone == 3 else 3)
        for node in follower, await world.start("newcomer"):
            assert [(record.key, record.value, record.version) async for record in await node.db.scan()] == before
            assert not (await node.db.verify()).repaired
