"""`verify` needs no room on the disk, unless it has something to repair."""

import pytest
from on_demand.on_demand_stores import TUNING, on_demand, varied_store

from bucketlog import DiskError, Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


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
    async def fail():
        raise DiskError("The disk is full")

    with World(tuning=TUNING) as world:
        await varied_store(world)
        node, earlier = await on_demand(world, keep=["flags/"]), world.bucket.read("head")
        await node.run(node.db.put("flags/new", 1))
        world.bucket.write("head", earlier)
        monkeypatch.setattr(node.db._checkout, "sync", fail)
        with pytest.raises(Diverged):
            await node.run(node.db.verify())
