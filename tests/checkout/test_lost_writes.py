"""After a rollback, a checkout whose own disk has failed too does not go on as if nothing was lost."""

import pytest
from upkeep_helpers import ON_REQUEST, fill, records

from bucketlog import Diverged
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
