"""A checkout that has come through a backup's last round can prove that, though the whole store is lost."""

import asyncio

import pytest
from support.erasures import backed_up, erase, holding
from support.lost_heads import idle
from support.places import HOME, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, records

from bucketlog import Diverged
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("way", ["by each round", "by snapshots"])
@virtual
async def test_a_recovery_after_a_long_rollback_needs_no_discard_and_drops_what_was_erased(way):
    with World(tuning=ON_REQUEST) as world:
        a, _ = await backed_up(world)
        earlier = dict(world.bucket.objects)
        [writer] = [a] if way == "by each round" else await idle(world, "writer")
        for _ in range(2):
            await fill(writer.db, 80)
            await writer.run(erase(writer.db))
            await a.db.sync()
        await fill(a.db, 80)
        expected = await records(a.db)
        world.bucket.objects = earlier
        assert (await recover_to(a, None, dry_run=True)).abandoned_commit is None
        await recover_to(a, None)
        assert not holding(world.bucket)
        assert await records((await start_at(world, "c", HOME)).db) == expected


@virtual
async def test_footprints_of_a_history_that_was_rolled_back_prove_nothing():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("balance", 0)
        earlier = dict(world.bucket.objects)
        await a.db.add("balance", 1000)
        first_history = dict(world.bucket.objects)
        await fill(a.db, 80)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        for _ in range(300):
            await b.db.add("balance", 1)
        await asyncio.sleep(5)
        await a.db.close()
        await b.db.close()
        theirs, ours = (node.machine.path / ".bucketlog/footprints" for node in (a, b))
        ours.write_bytes(theirs.read_bytes() + b"torn" + ours.read_bytes())
        world.bucket.objects = first_history
        with pytest.raises(Diverged):
            await recover_to(b, None)


@virtual
async def test_a_leap_to_another_history_with_equal_records_proves_nothing():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("k", 1)
        earlier = dict(world.bucket.objects)
        await a.db.put("only before the rollback", 1)
        await a.db.delete("only before the rollback")
        first_history = dict(world.bucket.objects)
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await b.db.put("token", 1)
        await b.db.snapshot()
        await erase(b.db)
        await a.db.sync()
        world.bucket.objects = first_history
        with pytest.raises(Diverged):
            await recover_to(a, None)
