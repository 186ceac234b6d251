"""A backup does no harm if its store or its target changes while it runs."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import NEW, contents, recover_to
from support.upkeep import ON_REQUEST, head_of

from bucketlog import JoinRefused
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def erase(db):
    await db.snapshot()
    await db.gc(keep_history=0)


@virtual
async def test_a_target_that_has_gone_live_gets_no_erased_value_and_no_older_trail():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await a.db.put("x", 1)
        await erase(a.db)
        await a.db.put("leaked", "secret")
        await a.db.snapshot()
        upload = world.bucket.inject("hold", "PUT", names.LINEAGES, client="a")
        backup = a.spawn(a.db.backup(NEW))
        await upload.reached()
        a.pause()
        world.bucket.heal(upload)
        await b.db.move(NEW)
        await b.db.delete("leaked")
        await erase(b.db)
        await asyncio.sleep(1)
        before = contents(world.bucket.place(NEW))
        a.resume()
        with pytest.raises(JoinRefused):
            await backup
        assert contents(world.bucket.place(NEW)) == before


@virtual
async def test_a_recovery_meanwhile_costs_the_backup_no_history():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await a.db.put("k", "precious")
        await b.db.backup(NEW)
        await a.db.delete("k")
        await a.db.snapshot()
        await b.db.sync()
        before = contents(world.bucket.place(NEW))
        read = world.bucket.inject("hold", "GET", head_of(world).index.snapshots[-1].key, client="b")
        backup = b.spawn(b.db.backup(NEW))
        await read.reached()
        b.pause()
        world.bucket.objects.clear()
        world.bucket.heal(read)
        await recover_to(a, None)
        b.resume()
        with pytest.raises(JoinRefused, match="was recovered"):
            await backup
        assert before.items() <= contents(world.bucket.place(NEW)).items()


@pytest.mark.parametrize("has_proxy", [False, True])
@virtual
async def test_a_target_that_is_emptied_under_the_last_swap_is_filled_again(has_proxy):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = True
        [a] = await idle(world, "a")
        await a.db.put("k", 1)
        await a.db.snapshot()
        swap = world.bucket.inject("hold", "PUT", names.HEAD, skip=1)
        backup = a.spawn(a.db.backup(NEW))
        await swap.reached()
        sent = set(world.bucket.place(NEW).keys(names.LINEAGES))
        world.bucket.place(NEW).objects.clear()
        if has_proxy:  # its page comes in place of each 404
            world.bucket.inject("html_200", "GET", names.LINEAGES, count=len(sent))
        world.bucket.heal(swap)
        await backup
        assert set(world.bucket.place(NEW).keys(names.LINEAGES)) == sent != set()
