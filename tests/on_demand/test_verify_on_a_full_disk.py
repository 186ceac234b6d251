"""`verify` needs no room on the disk, unless it has something to repair or to download."""

import asyncio

import pytest
from support.on_demand_stores import TUNING, on_demand, varied_store

from bucketlog import DiskError, Diverged
from bucketlog.local.disk import damaged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def fail():
    raise DiskError("The disk is full")


@pytest.mark.parametrize("is_behind", [False, True])
@virtual
async def test_a_sound_checkout_on_demand_can_be_verified_on_a_full_disk(is_behind):
    with World(tuning=TUNING) as world:
        await varied_store(world)
        node = await on_demand(world, keep=["flags/"])
        await node.run(node.db.sync())
        before = await node.run(node.db.verify())
        node.machine.set_free_bytes(0)
        if is_behind:
            await (await world.start("other")).db.put("flags/new", 1)
        assert await node.run(node.db.verify()) == before


@virtual
async def test_one_that_is_ahead_of_the_bucket_does_not_pass_there(monkeypatch):
    with World(tuning=TUNING) as world:
        await varied_store(world)
        node, earlier = await on_demand(world, keep=["flags/"]), world.bucket.read("head")
        await node.run(node.db.put("flags/new", 1))
        world.bucket.write("head", earlier)
        monkeypatch.setattr(node.db._checkout, "sync", fail)
        with pytest.raises(Diverged):
            await node.run(node.db.verify())


@virtual
async def test_nor_does_one_whose_last_commit_was_replaced_by_others(monkeypatch):
    with World(tuning=TUNING) as world:
        await (await varied_store(world)).db.close()
        node = await on_demand(world, keep=["flags/"], follow=False)
        earlier = dict(world.bucket.objects)
        await node.run(node.db.put("flags/new", 1))
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        other = await world.start("other")
        for value in range(2, 5):
            await other.db.put("flags/new", value)
        monkeypatch.setattr(node.db._checkout, "sync", fail)
        with pytest.raises(Diverged):
            await node.run(node.db.verify())


@virtual
async def test_nor_does_one_whose_repair_could_not_be_stored(monkeypatch):
    def find_damage_once(**options):
        monkeypatch.setattr(local, "check", check)
        raise damaged("a table fails its checksum")

    with World(tuning=TUNING) as world:
        await varied_store(world)
        node = await on_demand(world, keep=["flags/"], follow=False)
        local = node.db._checkout.local
        check = local.check
        monkeypatch.setattr(local, "check", find_damage_once)
        monkeypatch.setattr(node.db._checkout, "sync", fail)
        with pytest.raises(DiskError):
            await node.run(node.db.verify())
