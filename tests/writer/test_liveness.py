"""States in which a writer or a poller could wait for ever, give a stale error, or flood its link."""

import asyncio
import itertools
from random import Random

import pytest

from bucketlog import DiskError
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


def s3_world(tuning=None):
    return World(tuning=tuning, bucket=VirtualBucket(0, profile="s3"))


def combiner_in(world):
    return HeadBytes(world.bucket.read(names.HEAD)).header.combining.combiner


async def keep_writing(node, pause_s=0.0):
    while True:
        await node.db.put(node.name, 1)
        await asyncio.sleep(pause_s)


async def timed(node, call):
    began_at = true_time()
    await node.run(call)
    return true_time() - began_at


async def standing_combiner(world, **options):
    """With two far writers that keep it in the role."""
    near = await world.start("near", **options)
    busy = near.spawn(keep_writing(near))
    for name in "far1", "far2":
        world.bucket.distances_s[name] = 0.1
        far = await world.start(name)
        far.spawn(keep_writing(far, 0.2))
    await asyncio.sleep(3)
    busy.cancel()
    await asyncio.sleep(2)
    assert checkout_of(near.db).health.has_role
    return near


@pytest.mark.parametrize("call", ["put", "head"])
@virtual
async def test_a_slow_download_of_head_is_of_use_though_a_neighbour_keeps_bringing_newer_rounds(call):
    with s3_world() as world:
        writer, neighbour = await world.start("writer"), world.machine("neighbour").with_cache()
        world.machine("slow").beside(neighbour)
        quick, slow = await world.start("neighbour"), await world.start("slow")
        quick.spawn(anext(quick.db.watch("never")))
        writer.spawn(keep_writing(writer))
        get = slow.bucket.get

        async def get_over_a_thin_link(key, **options):
            reply = await get(key, **options)
            await asyncio.sleep(0.7 * (key == names.HEAD and not options.get("start")))
            return reply

        slow.bucket.get = get_over_a_thin_link
        readings, now = itertools.count(), slow.env.now
        slow.env.now = lambda: now() + 1e-9 * next(readings)  # as on a real clock, no two are the same
        await asyncio.sleep(3)
        assert await timed(slow, slow.db.put("k", 1) if call == "put" else checkout_of(slow.db).head()) < 4


@virtual
async def test_a_write_is_not_refused_for_an_error_that_an_earlier_poll_met():
    with s3_world() as world:
        await standing_combiner(world)
        world.bucket.distances_s["a"] = 0.1
        a = await world.start("a", follow=False)
        await a.run(a.db.put("k", "posted"))
        await asyncio.sleep(1)
        a.machine.set_free_bytes(0)
        with pytest.raises(DiskError):
            await a.run(a.db.sync())
        a.machine.set_free_bytes(None)
        await asyncio.sleep(60)
        await a.run(a.db.put("k", "with room again"))


@virtual
async def test_a_combiner_takes_anothers_cancellation_of_its_own_write():
    with s3_world() as world:
        near = await standing_combiner(world)
        checkout, world.bucket.distances_s["asker"] = checkout_of(near.db), 0.1
        asker = await world.start("asker")
        abandoned = checkout._committer.writer._pending._new_id(checkout.position, b"")
        assert await timed(asker, asker.db.outcome(abandoned.hex())) < 1.5
        assert checkout.health.has_role


@virtual
async def test_a_combiner_keeps_its_role_after_one_lost_reply():
    with s3_world() as world:
        near = await standing_combiner(world)
        for name in "far1", "far2":
            world.machines[name].nodes[0].crash()
        await asyncio.sleep(1)
        world.bucket.inject("lost_reply", "PUT", names.HEAD, count=1)
        await near.run(near.db.put("k", 1))
        combiner = combiner_in(world)
        await asyncio.sleep(4)
        await near.run(near.db.put("k", 2))
        assert combiner and combiner_in(world) == combiner


@virtual
async def test_a_post_is_not_sent_again_while_it_is_still_going_up_a_thin_link():
    with s3_world() as world:
        await standing_combiner(world)
        world.bucket.distances_s["laptop"] = 0.1
        laptop, random = await world.start("laptop"), Random(0)
        put, link, sent = laptop.bucket.put, asyncio.Lock(), []

        async def put_at_10_mbit(key, body, **options):
            sent.append(len(body))
            for _ in range(0, len(body), 12_500):
                async with link:
                    await asyncio.sleep(0.01)
            return await put(key, body, **options)

        async def write():
            await asyncio.gather(*(laptop.db.put(f"k{n}", random.randbytes(25_000).hex()) for n in range(40)))

        laptop.bucket.put = put_at_10_mbit
        took_s = await timed(laptop, write())
        assert sum(sent) < 1.5 * 40 * 50_000 and took_s < 3
        assert world.bucket.count("PUT", names.HEAD, "laptop") == 0


@virtual
async def test_a_write_does_not_wait_for_a_poll_that_hangs():
    with s3_world() as world:
        other, a = await world.start("other"), await world.start("a")
        await other.db.put("k", 1)
        await asyncio.sleep(5)
        await world.bucket.inject("hang", "GET", names.HEAD, client="a", count=1).reached()
        assert await timed(a, a.db.put("k", 2)) < 0.5
