"""A checkout that has never restored is not an empty store, and one with foreign records is not a member."""

import asyncio
import shutil

import pytest

from bucketlog import JoinRefused, NotRestored
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World

SEALING_OFTEN = Tuning(seal_bytes=600, inline_min_bytes=300, inline_recent_s=0, tail_changes=10)


async def store_with_commits(world, count):
    a = await world.start("a", follow=False)
    for n in range(count):
        await a.db.put(f"k{n}", n)
    await a.db.close()
    return a


def records_on_disk(path):
    files = (file for file in path.rglob("*") if file.is_file())
    return {file.relative_to(path): file.read_bytes() for file in files}


@virtual
async def test_a_folder_that_never_joined_is_not_an_empty_store():
    with World() as world, pytest.raises(NotRestored):
        await world.machine("a").new_node().open()


@virtual
async def test_litefs_nothing_is_read_or_written_before_the_first_restore_ends():
    with World(tuning=SEALING_OFTEN) as world:
        await store_with_commits(world, 30)
        held = world.bucket.inject("hold", "GET", "lineages/", client="b")
        joining = world.machine("b").new_node()
        joining.spawn(joining.join())
        await held.reached()
        objects = dict(world.bucket.objects)
        for is_killed in False, True:
            if is_killed:
                joining.crash()
            for max_staleness in 0, None:
                db = await world.machine("b").new_node().open(max_staleness=max_staleness)
                for attempt in db.get("k1"), db.scan(), db.put("k", 1), db.sync(), db.snapshot():
                    with pytest.raises(NotRestored):
                        await attempt
        assert world.bucket.objects == objects
        rerun = world.machine("b").new_node()
        await rerun.join()
        assert (await (await rerun.open()).get("k29")).value == 29


@virtual
async def test_litestream_records_with_no_position_are_refused_and_nothing_is_written():
    with World(tuning=SEALING_OFTEN) as world:
        a = await store_with_commits(world, 60)
        shutil.rmtree(a.machine.path / ".bucketlog" / "state")
        objects, files = dict(world.bucket.objects), records_on_disk(a.machine.path)
        with pytest.raises(NotRestored):
            await (await a.open()).put("k", 1)
        with pytest.raises(JoinRefused, match="no position"):
            await a.join()
        assert (world.bucket.objects, records_on_disk(a.machine.path)) == (objects, files)


@virtual
async def test_litestream_yesterdays_copy_catches_up_before_it_writes():
    with World(tuning=SEALING_OFTEN) as world:
        a = await store_with_commits(world, 10)
        a.machine.clone("yesterday")
        await store_with_commits(world, 40)
        old = await world.start("yesterday")
        assert (await old.db.put("k39", "mine", if_version=50)).commit == 51
        await old.join()
        assert (await (await world.start("new")).db.get("k39")).value == "mine"


@virtual
async def test_another_stores_checkout_is_refused_until_it_is_set_aside():
    with World() as world:
        a = await store_with_commits(world, 3)
        world.bucket = VirtualBucket(1)
        await (await world.start("b")).db.put("theirs", 1)
        await asyncio.sleep(1)  # for its spare
        node, objects, files = a.machine.new_node(), dict(world.bucket.objects), records_on_disk(a.machine.path)
        with pytest.raises(JoinRefused, match=r"another store.*export.*set-aside"):
            await node.join()
        assert (world.bucket.objects, records_on_disk(a.machine.path)) == (objects, files)
        await node.join(set_aside=True)
        assert [record.key async for record in (await node.open()).scan()] == ["theirs"]
        assert (a.machine.path / ".bucketlog.aside-1" / "state").is_dir()


@virtual
async def test_of_two_racing_inits_one_wins():
    with World() as world:
        nodes = [world.machine(name).new_node() for name in "ab"]
        endings = await asyncio.gather(*(node.init() for node in nodes), return_exceptions=True)
        assert sorted(type(ending).__name__ for ending in endings) == ["JoinRefused", "NoneType"]


@pytest.mark.parametrize("fault", ["ignore_if_match", "ignore_if_none_match"])
@virtual
async def test_mountx_a_server_that_ignores_conditions_is_rejected(fault):
    with World() as world:
        ignoring = world.bucket.inject(fault)
        with pytest.raises(JoinRefused, match="enforce"):
            await world.machine("a").new_node().init()
        assert "head" not in world.bucket.objects
        world.bucket.heal(ignoring)
        await world.start("a")
        world.bucket.inject(fault)
        with pytest.raises(JoinRefused, match="enforce"):
            await world.machine("b").new_node().join()
