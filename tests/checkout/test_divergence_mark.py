"""A copy is marked as diverged by its own store's answer about its own position, and cleared by a later answer."""

import asyncio
from contextlib import nullcontext

import pytest
from support.spares import roll_back_unnoticed

from bucketlog import Diverged, JoinRefused, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

OFFLINE = {"max_staleness": None, "follow": False}


def node_at(machine, place):
    node = machine.new_node()
    node.bucket = place.client(node.name)
    return node


async def read_in_an_outage(world):
    world.bucket.inject("outage")
    return (await (await world.start("a", **OFFLINE)).db.get("k")).value


@virtual
async def test_a_refused_join_of_a_backup_leaves_offline_reads_working():
    with World() as world:
        a, backup = await world.start("a", follow=False), world.bucket.place("s3://backups/nightly")
        await a.db.put("k", 1)
        await a.db.backup(backup.url)
        await a.db.put("k", 2)
        with pytest.raises(JoinRefused, match="ahead of the bucket"):
            await node_at(a.machine, backup).join()
        assert await read_in_an_outage(world) == 2


@virtual
async def test_a_join_that_its_own_store_refuses_stops_offline_reads():
    with World() as world:
        a, earlier = await world.start("a", follow=False), world.bucket.read("head")
        await a.db.put("k", 1)
        world.bucket.write("head", earlier)
        with pytest.raises(JoinRefused, match="ahead of the bucket"):
            await a.machine.new_node().join()
        with pytest.raises(Diverged):
            await read_in_an_outage(world)


@virtual
async def test_a_command_at_a_server_with_another_store_leaves_offline_reads_working():
    with World() as world:
        a, staging = await world.start("a", follow=False), world.bucket.place(world.bucket.url, "http://staging")
        await a.db.put("k", 1)
        other = node_at(world.machine("other"), staging)
        await aio.init(staging.url, other.machine.path, environment=other.env, bucket=other.bucket)
        with pytest.raises(Diverged, match="belongs to store"):
            await (await node_at(a.machine, staging).open(follow=False)).sync()
        assert await read_in_an_outage(world) == 1


@virtual
async def test_a_store_that_was_deleted_and_made_again_stops_offline_reads():
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.put("k", 1)
        await a.db.close()
        a, world.bucket.objects = await world.start("a", follow=False), {}
        other = world.machine("other").new_node()
        await aio.init(world.bucket.url, other.machine.path, environment=other.env, bucket=other.bucket)
        with pytest.raises(Diverged, match="belongs to store"):
            await a.db.sync()
        with pytest.raises(Diverged):
            await read_in_an_outage(world)


@pytest.mark.parametrize("other_is", ["listed", "shown to be an alias", "a clone", "a copy"])
@virtual
async def test_an_older_state_at_another_endpoint_stops_offline_reads_only_if_that_is_the_stores(other_is):
    with World() as world:
        a, other = await world.start("a", follow=False), world.bucket.place(world.bucket.url, "http://other")
        if is_the_stores := other_is in ("listed", "shown to be an alias"):
            other.objects = world.bucket.objects
            alias = await node_at(a.machine, other).open(follow=False)
            await (a.db.endpoints(add=["http://other"]) if other_is == "listed" else alias.put("k", 0))
        other.objects = dict(world.bucket.objects)  # if it is the store, it was rolled back
        await asyncio.sleep(2)
        for key in world.bucket.objects if other_is == "a copy" else ():
            other.write(key, world.bucket.read(key))
        await a.db.put("k", 1)
        with pytest.raises(Diverged):
            await (await node_at(a.machine, other).open(follow=False)).sync()
        with pytest.raises(Diverged) if is_the_stores else nullcontext():
            assert await read_in_an_outage(world) == 1


@virtual
async def test_a_checkout_that_knows_only_an_unlisted_endpoint_is_marked_by_a_rollback_there():
    with World() as world:
        writer, earlier = await world.start("writer", follow=False), world.bucket.read("head")
        (other := world.bucket.place(world.bucket.url, "http://other")).objects = world.bucket.objects
        await writer.db.put("k", 1)
        await (a := node_at(world.machine("a"), other)).join()
        world.bucket.write("head", earlier)
        with pytest.raises(Diverged):
            await (await a.open(follow=False)).sync()
        with pytest.raises(Diverged):
            await read_in_an_outage(world)


@pytest.mark.parametrize("later_writes", [0, 1, 3])
@virtual
async def test_a_process_that_outlives_a_copy_set_aside_does_not_mark_the_new_one(later_writes):
    with World() as world:
        a = await world.start("a", follow=False)
        await a.db.put("k", "old")
        earlier = world.bucket.read("head")
        for n in range(3):
            await a.db.put("k", n)
        roll_back_unnoticed(world.bucket, earlier)
        await a.machine.new_node().join(set_aside=True)
        for n in range(later_writes):
            await (await world.start("a", follow=False)).db.put("later", n)
        with pytest.raises(Diverged) as raised:
            await a.db.sync()
        assert await read_in_an_outage(world) == "old"
        assert "Open it again" in str(raised.value)


@virtual
async def test_a_reply_from_before_a_rollback_does_not_clear_the_mark():
    with World() as world:
        a, earlier = await world.start("a", follow=False), world.bucket.read("head")
        await a.db.put("k", "ghost")
        slow = await world.start("a", follow=False)
        held = world.bucket.inject("hold_reply", "GET", "head", client=slow.name, count=1)
        syncing = slow.spawn(slow.db.sync())
        await held.reached()
        await asyncio.sleep(0.01)
        world.bucket.write("head", earlier)
        with pytest.raises(Diverged):
            await a.db.sync()
        held.release()
        await syncing
        with pytest.raises(Diverged):
            await read_in_an_outage(world)
