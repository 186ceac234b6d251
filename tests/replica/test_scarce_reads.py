"""A fleet whose polls take most of the bucket's reads answers no trouble with more of them. Time here is virtual."""

import asyncio
from itertools import pairwise
from statistics import median

from bucketlog.api.database import checkout_of
from bucketlog.protocol.polling import Polling
from bucketlog_lab.simulation import VirtualBucket, true_time, virtual
from bucketlog_lab.simulation.world import World
from bucketlog_lab.virtual_fleet import READS_PER_S, VirtualFleet


async def times_of(*work):
    began = true_time()
    await asyncio.gather(*work)
    return began, true_time()


def usual_gap_s(fleet, begins, ends):
    """Between laptops' polls. A rate would also count the looks of whichever few happened to write."""
    times = {}
    for sent in fleet.bucket.requests:
        if sent.key == "head" and sent.client.startswith(("office", "far")) and begins <= sent.time < ends:
            times.setdefault(sent.client, []).append(sent.time)
    return median(median(later - earlier for earlier, later in pairwise(each)) for each in times.values())


@virtual
async def test_ten_thousand_checkouts_stay_under_the_read_limit_and_give_way_in_trouble():
    with VirtualFleet(share=0.005) as fleet:
        await fleet.start()
        calm = await times_of(asyncio.sleep(12))
        await asyncio.sleep(2)
        storm = await times_of(fleet.storm(), asyncio.sleep(10))
        fleet.bucket.taken_per_s = 2000
        await asyncio.sleep(12)
        throttled = await times_of(asyncio.sleep(12))
        fleet.bucket.taken_per_s = 0
        await asyncio.sleep(10)
        after = await times_of(asyncio.sleep(6))
        assert usual_gap_s(fleet, *after) < usual_gap_s(fleet, *calm) / 0.9
        calm, storm, throttled = (fleet.spell(*times) for times in (calm, storm, throttled))
        assert calm.refused_share < 0.01 and max(calm.visible_p99_s.values()) < 2.5
        assert calm.reads_per_s.total() < 0.9 * READS_PER_S
        # With so few machines a p99 is the unluckiest's, and each of the sweepers next in line counts 200 times.
        assert max(storm.visible_p99_s.values()) < 6 and max(throttled.visible_p99_s.values()) < 15
        assert throttled.reads_per_s.total() < 1.15 * calm.reads_per_s.total()
        assert max(each.reads_per_s["leases"] for each in (calm, storm, throttled)) < 900


async def counted_as_large(world, **options):
    owner = await world.start("owner", **options)
    count = Polling(None, 5000, 10_000, world.bucket.time(), 5400)
    await owner.run(checkout_of(owner.db).update(lambda view: count.replacing(view, "count")))
    await owner.run(owner.db.put("k", 0))
    return owner


@virtual
async def test_a_writer_hears_its_verdict_promptly_after_the_log_has_been_quiet():
    with World(bucket=VirtualBucket(profile="s3")) as world:
        nodes = [await counted_as_large(world), await world.start("other")]
        for _ in range(5):
            await asyncio.gather(*(node.run(node.db.put("k", 1)) for node in nodes))
        await asyncio.sleep(6)
        [poster] = [node for node in nodes if not checkout_of(node.db).health.has_role]
        began, ended = await times_of(poster.run(poster.db.put("k", 2)))
        assert ended - began < 0.7


@virtual
async def test_a_throttled_read_of_the_index_does_not_ask_for_more():
    with World() as world:
        owner = await counted_as_large(world, follow=False)
        world.bucket.inject("slow_down", "GET", "head", count=3)
        assert (await owner.run(checkout_of(owner.db).head(only_index=True))).frames == []
