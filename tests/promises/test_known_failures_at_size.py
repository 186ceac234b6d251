"""Failures that other systems met only with long histories, large restores or many checkouts. Time here is virtual."""

import asyncio
from collections import Counter

import pytest

from bucketlog import JoinRefused, Unavailable
from bucketlog.protocol.head import HeadBytes
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import true_time, virtual
from bucketlog_lab.simulation.world import World

SEALING_EVERY_ROUND = Tuning(seal_bytes=1, inline_min_bytes=0, inline_recent_s=0, upkeep_check_s=1e6)


async def store_with_segments(world, count):
    """Gives the writer, and how many commits it made."""
    writer, commits = await world.start("writer", follow=False), 0
    while commits % 100 or len(HeadBytes(world.bucket.read("head")).whole().index.segments) < count:
        commits = (await writer.db.commit(add={"n": 1})).commit
    return writer, commits


@virtual
async def test_wal_g_bad_listings_hide_no_segment_job_or_store():
    """https://github.com/wal-g/wal-g/issues/44"""
    with World(tuning=SEALING_EVERY_ROUND) as world:
        writer, commits = await store_with_segments(world, 2500)
        await writer.db.commit(submit=[{"name": "build", "id": str(n)} for n in range(2500)])
        world.bucket.inject("empty_page", "LIST", probability=0.5)
        world.bucket.inject("short_page", "LIST")
        joined = await world.start("joined", follow=False)
        assert (await joined.db.get("n")).value == commits
        assert len(await joined.db.jobs.list()) == 2500

        world.bucket.delete("head")  # now only a listing can show that there was a store
        objects = dict(world.bucket.objects)
        with pytest.raises(JoinRefused):
            await world.machine("new").new_node().init()
        world.bucket.heal()
        world.bucket.inject("empty_page", "LIST", "lineages/", count=1)
        world.bucket.inject("slow_down", "LIST", "lineages/")
        with pytest.raises(Unavailable):
            await world.machine("new").new_node().init()
        assert world.bucket.objects == objects


@virtual
async def test_litestream_a_restore_outlasts_cut_bodies_a_silent_stream_and_throttling():
    """https://github.com/benbjohnson/litestream/issues/1077"""
    with World(tuning=Tuning(block_records=4, part_records=20)) as world:
        writer, records = await world.start("writer", follow=False), {f"k{n:04d}": n for n in range(4000)}
        await writer.db.commit(put=records)
        parts = (await writer.db.snapshot()).parts
        reads = Counter()

        def is_part(key):
            return "/parts/" in key

        def note_sound_read(key):
            reads[key] += 1
            return False

        throttle = world.bucket.inject("slow_down", "GET", skip=parts // 2)
        faults = [
            world.bucket.inject("hang", "GET", when=is_part, skip=5, count=1),
            world.bucket.inject("cut_body", "GET", when=is_part, probability=0.3),
            world.bucket.inject("short_body", "GET", when=is_part, probability=0.05),
        ]
        world.bucket.inject("latency", "GET", when=note_sound_read)  # asked only if no fault above has struck
        joiner = world.machine("joiner").new_node()
        joining = joiner.spawn(joiner.join())
        await throttle.reached()
        await asyncio.sleep(20)
        assert not joining.done()
        assert throttle.fired < 12 * 20  # under one try a second in each lane of downloads
        world.bucket.heal(throttle)
        await joining
        assert all(fault.fired for fault in faults)
        assert [count for key, count in reads.items() if is_part(key)] == [1] * parts
        assert {record.key: record.value async for record in (await joiner.open()).scan()} == records


@pytest.mark.parametrize("segments", [0, 100])
@virtual
async def test_litestream_an_idle_fleets_bill_does_not_grow_with_history(segments):
    """https://github.com/benbjohnson/litestream/issues/234"""
    with World(tuning=Tuning(seal_bytes=1, inline_min_bytes=0, inline_recent_s=0)) as world:
        await store_with_segments(world, segments)
        nodes = [await world.start(f"m{n}") for n in range(200)]

        async def requests_each_per_s(seconds):
            before, began_at = world.bucket.count(), true_time()
            await asyncio.sleep(seconds)
            return (world.bucket.count() - before) / len(nodes) / (true_time() - began_at)

        await asyncio.sleep(100)  # one may do upkeep within 20 s, and is then awake for a minute
        listings = world.bucket.count("LIST")
        assert await requests_each_per_s(300) < 1 / 14.8
        world.bucket.inject("slow_down")
        assert await requests_each_per_s(120) < 1 / 13
        assert world.bucket.count("LIST") == listings
