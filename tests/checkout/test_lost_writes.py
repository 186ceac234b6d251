"""After a rollback, a checkout whose own disk has failed too does not go on as if nothing was lost."""

import asyncio
import io
import shutil
from contextlib import suppress

import pytest
from support.full_disk import put_as_the_disk_fills, with_old_value
from support.upkeep import ON_REQUEST, fill, records, recover

from bucketlog import Diverged, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def wipe_state(node):
    (log := node.machine.path / ".bucketlog/state/log").write_bytes(bytes(log.stat().st_size))


async def go_on(db, history):
    await fill(db, 120)
    if history == "collected":
        await db.snapshot()
        await db.gc(keep_history=0)


@pytest.mark.parametrize("history", ["kept", "collected"])
@pytest.mark.parametrize("is_rolled_back", [False, True])
@virtual
async def test_a_wholly_damaged_state_does_not_cost_the_tables_that_hold_lost_writes(is_rolled_back, history):
    with World(tuning=ON_REQUEST) as world:
        a, writer = await world.start("a", follow=False), await world.start("writer", follow=False)
        earlier = dict(world.bucket.objects)
        await fill(writer.db, 50, prefix="lost")
        follower = await world.start("follower", follow=False)
        await follower.db.close()
        if is_rolled_back:
            world.bucket.objects = earlier
        await go_on(a.db, history)
        wipe_state(follower)
        tables = set((follower.machine.path / ".bucketlog/shelves").rglob("*"))
        if is_rolled_back:
            with pytest.raises(Diverged):
                await (await world.start("follower", follow=False)).db.get("lost/0000")
            assert all(path.exists() for path in tables)
        else:
            assert await records((await world.start("follower", follow=False)).db) == await records(a.db)


async def lose_a_write(world, writer, fault, is_rolled_back):
    earlier = dict(world.bucket.objects)
    if fault == "full disk":
        await put_as_the_disk_fills(world, writer)
        writer.env.free_bytes = 1 << 40
    else:
        await writer.db.put("k", "new")
    await writer.db.close()
    if fault == "wiped state":
        wipe_state(writer)
    if is_rolled_back:
        world.bucket.objects = earlier


@pytest.mark.parametrize("history", ["kept", "collected", "recovered"])
@pytest.mark.parametrize("fault", ["full disk", "wiped state"])
@pytest.mark.parametrize("is_rolled_back", [False, True])
@virtual
async def test_a_write_that_both_the_disk_and_the_bucket_lost_is_not_read_past(is_rolled_back, fault, history):
    with World(tuning=ON_REQUEST) as world:
        writer, other = await with_old_value(world), await world.start("other", follow=False)
        await lose_a_write(world, writer, fault, is_rolled_back)
        if history == "recovered":
            await other.db.sync()
            world.bucket.delete("head")
            await recover(other)
        await go_on(other.db, history)
        if is_rolled_back:
            with pytest.raises(Diverged, match="lost a write that this checkout saved"):
                await (await world.start("a", follow=False)).db.get("k")
            shutil.rmtree(writer.machine.path / ".bucketlog/owed")
        assert await records((await world.start("a", follow=False)).db) == await records(other.db)


@virtual
async def test_a_program_that_outlives_a_copy_set_aside_does_not_put_the_lost_commits_back():
    with World() as world:
        world.machine("a").with_cache()
        a = await with_old_value(world)
        earlier = dict(world.bucket.objects)
        await a.db.put("k", "lost")
        world.bucket.objects = earlier
        await a.machine.new_node().join(set_aside=True)
        for _ in range(2):
            with pytest.raises(Diverged):
                await a.db.sync()
            await a.db._checkout._replica.take_news()  # as its poller does, and a read that allows any staleness
        assert (await (await world.start("a", follow=False)).db.get("k")).value == "old"


@pytest.mark.parametrize("lost_commits", [1, 200])
@virtual
async def test_a_reply_from_before_a_rollback_puts_no_lost_commit_in_the_new_copy(lost_commits):
    with World(tuning=ON_REQUEST) as world:
        writer = await world.start("writer", follow=False)
        await writer.db.put("k", "old")
        slow, earlier = await world.start("a", follow=False), world.bucket.read("head")
        await slow.db.sync()
        for _ in range(lost_commits):
            await writer.db.put("k", "lost")
        held = world.bucket.inject("hold_reply", "GET", "head", client=slow.name, count=1)
        reading = slow.spawn(slow.db._checkout.head())
        await held.reached()
        await asyncio.sleep(0.01)
        await (await world.start("a", follow=False)).db.sync()
        world.bucket.write("head", earlier)
        await slow.machine.new_node().join(set_aside=True)
        held.release()
        with suppress(Diverged):
            await reading
        assert (await (await world.start("a", follow=False, max_staleness=None)).db.get("k")).value == "old"


@virtual
async def test_a_copy_that_was_set_aside_is_read_in_its_own_folder():
    with World() as world:
        a = await with_old_value(world)
        earlier = dict(world.bucket.objects)
        await a.db.put("k", "lost")
        world.bucket.objects = earlier
        await a.machine.new_node().join(set_aside=True)
        aside = a.machine.path / ".bucketlog.aside-1"
        async with aio.open(aside, None, follow=False, environment=a.env, bucket=a.bucket) as db:
            await db.export(file := io.BytesIO())
        assert file.getvalue() == b'{"key":"k","value":"lost"}\n'
