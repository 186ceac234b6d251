"""The inbox holds only undecided posts, and works in a directory bucket. Time here is virtual."""

import asyncio

import pytest
from support.crowds import front, leave_posts, s3_world, start_writers, the_combiner, total

from bucketlog.protocol import names
from bucketlog.writer import driver
from bucketlog.writer.inbox import listener
from bucketlog.writer.inbox.place import Inbox
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.bucket import EXPRESS

DIRECTORY = "s3://fast--use1-az4--x-s3/store"


def posts_in(bucket):
    return [key for key in bucket.keys(names.INBOX) if key != names.BELL]


@pytest.mark.parametrize("writers", [5, 120])
@pytest.mark.parametrize("is_directory", [False, True], ids=["general purpose", "directory"])
@virtual
async def test_decided_posts_are_deleted_while_a_crowd_writes(writers, is_directory, monkeypatch):
    if is_directory:
        monkeypatch.setattr(driver, "Inbox", lambda client: Inbox(client.at(DIRECTORY)))
    with s3_world() as world:
        nodes, writing = await start_writers(world, writers, 20)
        await the_combiner(nodes)
        await asyncio.wait(writing, timeout=1)
        place, most = world.bucket.places["virtual", DIRECTORY] if is_directory else world.bucket, 0
        while (await asyncio.wait(writing, timeout=0.1))[1]:
            most = max(most, len(posts_in(place)))
        await asyncio.sleep(2)
        assert world.bucket.count("PUT", EXPRESS * is_directory + names.INBOX) > 15 * writers
        assert 0 < most < 5 * writers and len(posts_in(place)) <= writers / 2
        assert await total(world) == 20 * writers


@virtual
async def test_a_ring_that_names_a_deleted_post_holds_nobody_up():
    with s3_world() as world:
        await asyncio.gather(*(await start_writers(world, 5, 5))[1])
        await asyncio.sleep(15)
        assert world.bucket.read(names.BELL) and not posts_in(world.bucket)
        posts, lone = world.bucket.count("PUT", names.INBOX), await world.start("lone", follow=False)
        for n in range(40):
            await lone.db.put("k", n)
        assert world.bucket.count("PUT", names.INBOX) == posts
        assert world.bucket.count("GET", names.inbox_shard(0), "lone") < listener._FETCH_TRIES / 2


@virtual
async def test_a_combiner_that_may_not_delete_serves_everyone_and_seldom_tries():
    with s3_world() as world:
        world.bucket.inject("denied", "DELETE", names.INBOX)
        began_at = asyncio.get_running_loop().time()
        await asyncio.gather(*(await start_writers(world, 5, 40))[1])
        assert 0 < world.bucket.count("DELETE", names.INBOX) <= asyncio.get_running_loop().time() - began_at + 2
        assert await total(world) == 200


@virtual
async def test_only_posts_are_deleted():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 3, 40)
        await the_combiner(nodes)
        leave_posts(world, 5)
        foreign = [key[: names.POST_STEM] + ".pdf" for key in posts_in(world.bucket)]
        for key in foreign:
            world.bucket.write(key, b"someone's file")
        await asyncio.gather(*writing)
        await asyncio.sleep(1)
        assert set(foreign) <= set(posts_in(world.bucket)) and front(world).position.commit == 125


@virtual
async def test_in_a_calm_log_the_next_listing_finds_a_post_that_came_late_and_unrung():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 5, 100)
        await the_combiner(nodes)
        for _ in range(8):
            before = set(posts_in(world.bucket))
            leave_posts(world, 1)
            [key] = set(posts_in(world.bucket)) - before
            body = world.bucket.objects.pop(key).body
            await asyncio.sleep(0.8)
            world.bucket.write(key, body)
            listings = world.bucket.count("LIST", names.INBOX)
            while world.bucket.count("LIST", names.INBOX) == listings:
                await asyncio.sleep(0.005)
            later_ones = world.bucket.inject("latency", "LIST", names.INBOX, seconds=0.4)
            await asyncio.sleep(0.3)
            assert world.bucket.count("GET", key)
            world.bucket.heal(later_ones)
        await asyncio.gather(*writing)
