"""A crowd whose posts fail at the mirror must not flood the store's bucket."""

import asyncio
from itertools import pairwise

import pytest
from support.mirror_world import combiner_and_writers, fleet, founder, longest_wait_s, small_crowds, world_of_s3

from bucketlog.protocol import names
from bucketlog.tuning import Tuning
from bucketlog.writer import driver
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.waiting_room import WaitingRoom
from bucketlog_lab.simulation import bucket, virtual
from bucketlog_lab.simulation.world import World

SCALE = 35  # 40 writers stand for 1,400


def scale_down(monkeypatch):
    monkeypatch.setattr(bucket, "_S3_PER_SECOND", {kind: most / SCALE for kind, most in bucket._S3_PER_SECOND.items()})
    for name in "STORES_PACING", "MIRRORS_PACING":
        posts_per_s, looks_per_s, *times = getattr(timing, name)
        monkeypatch.setattr(driver, name, timing.Pacing(posts_per_s / SCALE, looks_per_s / SCALE, *times))
    monkeypatch.setattr(timing, "_RINGING_CROWD", 10)
    monkeypatch.setattr(timing, "_CARRYING_CROWD", 11)


@pytest.mark.parametrize("seed", range(4))
@virtual
async def test_a_crowd_whose_posts_the_mirror_throttles_keeps_to_the_stores_write_limit(seed, monkeypatch):
    scale_down(monkeypatch)
    tuning = Tuning(burst_crowd=41, listen_gap_s=0.05)
    with World(seed, tuning, bucket.VirtualBucket(seed, profile="s3")) as world:
        await founder(world, follow=False)
        for number in range(2, 28):  # two machines have 14 writers each
            world.machine(f"m{number}").beside(world.machine(f"m{number % 2}"))
        writers = await fleet(world, 40)
        writing = asyncio.ensure_future(longest_wait_s(writers, 25))
        await asyncio.sleep(3)
        first = len(world.bucket.requests)
        throttle = world.bucket.inject("slow_down", "PUT", bucket.EXPRESS + names.INBOX)
        await writing
        assert throttle.fired
        await writers[0].db.sync()
        assert (await writers[0].db.get("count")).value == 40 * 25
        puts = [sent for sent in world.bucket.requests[first:] if sent.method == "PUT"]
        times = [sent.time for sent in puts if sent.key.startswith(names.INBOX)]
        peak = max(sum(start <= time < start + 1 for time in times) for start in times)
        assert peak <= bucket._S3_PER_SECOND["write"], f"the store was sent {peak} posts in a second"


@pytest.mark.parametrize("fault", ["slow_down", "outage", "hang"])
@virtual
async def test_a_writer_in_a_crowd_falls_back_no_more_often_than_the_stores_pace(fault, monkeypatch):
    monkeypatch.setattr(driver, "STORES_PACING", timing.STORES_PACING._replace(posts_per_s=5))
    with world_of_s3() as world, small_crowds():
        await founder(world, follow=False)
        monkeypatch.setattr(WaitingRoom, "crowd", lambda *_: 10)  # the pace follows it, and so few make it waver
        _, (writer, *others) = await combiner_and_writers(world, 10)
        world.bucket.inject(fault, "PUT", bucket.EXPRESS + names.INBOX, client=writer.name)
        first = len(world.bucket.requests)
        await asyncio.gather(longest_wait_s([writer], 3), longest_wait_s(others, 40))
        puts = [sent for sent in world.bucket.requests[first:] if (sent.client, sent.method) == (writer.name, "PUT")]
        times = [sent.time for sent in puts if sent.key.startswith(names.INBOX)]
        assert min(later - earlier for earlier, later in pairwise(times)) > 1.5
