"""A recovery at a store that has gone on since a rollback."""

import asyncio

import pytest
from support.lost_heads import idle
from support.upkeep import Scribbler, joined_records, records, recover

from bucketlog import Diverged, Error
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("has_written", [False, True])
@virtual
async def test_a_checkout_that_only_took_a_snapshot_since_a_rollback_catches_up(has_written):
    with World() as world:
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        [b], earlier = await idle(world, "b"), dict(world.bucket.objects)
        await a.db.put("second", 1)
        world.bucket.objects = earlier
        if has_written:
            await b.db.put("since", 1)
        await b.run(b.db.snapshot())
        await recover(a, discard=has_written)
        if has_written:
            with pytest.raises(Diverged):
                await b.db.sync()
        else:
            assert await records(b.db) == await records(a.db)


@pytest.mark.parametrize("writers", [1, 4])
@virtual
async def test_a_far_operator_can_recover_a_rolled_back_store_that_is_in_use(writers):
    with World() as world:
        a, *others = await idle(world, "a", *(f"writer-{n}" for n in range(writers)))
        earlier = dict(world.bucket.objects)
        await a.db.put("saved", 1)
        await a.db.close()
        world.bucket.objects = earlier
        scribblers = [Scribbler(node, f"{node.name}/", keys=1) for node in others]
        await asyncio.sleep(1)
        world.bucket.distances_s["a"] = 0.2
        await recover(a, discard=True)
        for scribbler in scribblers:
            with pytest.raises(Error):
                await scribbler.stop()
        assert list(await joined_records(world)) == ["saved"]
