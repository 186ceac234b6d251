"""A writer whose link is full posts ahead of its copy, but is judged only in a log that has all that it has seen."""

import asyncio
from contextlib import asynccontextmanager

import pytest
from support.lagging_writers import LAG_S, behind, keep_writing, promptly

from bucketlog import Diverged, Error
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.writer import driver
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


@asynccontextmanager
async def rolled_back(away_s, follow):
    """An open far writer that was cut off meanwhile, and its lost version of "k", which another write now has."""
    with World(bucket=VirtualBucket(profile="s3")) as world:
        world.bucket.distances_s["far"] = 0.2
        far = await world.start("far", follow=follow)
        await far.run(far.db.put("k", "kept"))
        objects = dict(world.bucket.objects)
        lost = await far.run(far.db.put("k", "lost"))
        outage = world.bucket.inject("outage", client="far")
        await asyncio.sleep(away_s)
        world.bucket.objects = objects
        near = [await world.start(f"near{n}") for n in range(3)]
        assert (await near[0].db.put("k", "theirs")).commit == lost.commit
        for node in near:
            node.spawn(keep_writing(node))
        await asyncio.sleep(20)
        world.bucket.heal(outage)
        world.bucket.inject("drip_body", "GET", client="far", seconds=LAG_S, spared_bytes=1024)
        yield far, lost.commit
        assert (await near[0].db.get("k")).value == "theirs"


@pytest.mark.parametrize(("away_s", "follow"), [(0, True), (100, False)])
@pytest.mark.parametrize("value", [1, "x" * 70_000], ids=["small", "large"])
@virtual
async def test_a_process_that_was_away_during_a_rollback_writes_nothing(away_s, follow, value):
    async with rolled_back(away_s, follow) as (far, lost_version):
        with pytest.raises(Error, match="not a copy of the bucket's log"):
            await far.run(far.db.put("k", value, if_version=lost_version))


@virtual
async def test_nothing_is_written_after_an_answered_write_that_was_lost_though_the_copy_was_not():
    async with behind(1000) as (world, far):
        objects = dict(world.bucket.objects)
        await promptly(far, far.db.put("k", "lost"))
        for node in world.near:
            node.crash()
        await asyncio.sleep(2)
        world.bucket.objects = objects
        for node in (others := [await world.start(f"other{n}") for n in range(3)]):
            node.spawn(keep_writing(node))
        await asyncio.sleep(10)
        writing = far.spawn(far.db.put("next", 1))
        await asyncio.sleep(10)
        assert not writing.done() and not await others[0].db.get("next")


@virtual
async def test_a_write_waits_while_its_copy_is_older_than_the_combiner_remembers(monkeypatch):
    monkeypatch.setattr(driver, "_REMEMBERED_ROUNDS", remembered := 32)
    async with behind(60) as (world, far):
        await asyncio.sleep(10)
        assert checkout_of(world.near[0].db).position.round > checkout_of(far.db).position.round + remembered
        adding = far.spawn(far.db.add("n", 1))
        await asyncio.sleep(10)
        assert not adding.done()
        world.bucket.heal(world.link)
        assert await adding == 2


async def read_after_losing_a_neighbours_write(is_posted_before):
    """The first process's write is answered and lost, while the second's post is on its way, or before it is made."""
    async with behind(1000) as (world, far):
        other = far.machine.new_node()
        world.bucket.distances_s[other.name] = 0.2
        await other.run(other.open())
        await other.run(other.db.sync())
        world.bucket.inject("drip_body", "GET", client=other.name, seconds=1000, spared_bytes=1024)
        await asyncio.sleep(3)
        await promptly(other, other.db.put("earlier", 1))
        if is_posted_before:
            posts = world.bucket.inject("hold", "PUT", names.INBOX, client=other.name)
            other.spawn(other.db.put("next", 1))
            await posts.reached()
            other.pause()
        objects = dict(world.bucket.objects)
        await promptly(far, far.db.put("k", "lost"))
        for node in far, *world.near:
            node.crash()
        await asyncio.sleep(2)
        world.bucket.objects = objects
        for node in [await world.start(f"other{n}") for n in range(3)]:
            node.spawn(keep_writing(node))
        await asyncio.sleep(10)
        if is_posted_before:
            world.bucket.heal(posts)
            await asyncio.sleep(3)
            other.resume()
        else:
            other.spawn(other.db.put("next", 1))
        await asyncio.sleep(10)
        world.bucket.heal()
        other.crash()
        return await (await world.start("far")).db.get("k")


@pytest.mark.parametrize("is_posted_before", [False, True])
@virtual
async def test_another_process_does_not_write_past_an_answered_write_that_was_lost(is_posted_before):
    with pytest.raises(Diverged):
        await read_after_losing_a_neighbours_write(is_posted_before)
