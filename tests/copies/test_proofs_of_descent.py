"""What a recovery makes of the log that is left, and what it advises where that is lost."""

import asyncio

import pytest
from support.lost_heads import idle, lose_footprints
from support.places import NEW, recover_to
from support.upkeep import ON_REQUEST

from bucketlog import Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_a_checkout_that_is_far_behind_keeps_no_copy(to):
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("first", 1)
        for n in range(300):
            await a.db.put("k", n)
        world.bucket.delete("head")
        await recover_to(a, to)
        await b.db.sync()
        assert (await b.db.get("k")).value == 299
        assert not list(b.machine.path.rglob("kept/*"))


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_an_empty_prefix_is_not_advised_where_it_would_not_help(to):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("k", 1)
        earlier = dict(world.bucket.objects)
        for n in range(3):
            await a.db.put(f"m{n}", n)
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.db.sync()
        await a.db.put("z", 1)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        lose_footprints(a)
        with pytest.raises(Diverged, match="--discard") as refused:
            await recover_to(a, to)
        assert "empty prefix" not in str(refused.value)
        await recover_to(a, to, discard=True)
