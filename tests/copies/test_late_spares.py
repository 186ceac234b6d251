"""`head` is lost while its last round's spare is on the way, and that lands during or after a recovery."""

import asyncio

import pytest
from copies.test_erasure_after_recovery import holding
from maintenance.test_erasure import SECRET
from places import HOME, NEW, recover_to, start_at
from test_left_out import idle
from upkeep_helpers import records

from bucketlog import Conflict, OutcomeUnknown
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def lose_head_during_a_write(world, fault="hold"):
    """Gives the checkouts, the write and the fault that holds its spare."""
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    await b.db.sync()
    await asyncio.sleep(1)
    spare = world.bucket.inject(fault, "PUT", "lineages/", client="a", when=lambda key: "/segments/" in key)
    writing = a.spawn(a.db.put("late", SECRET))
    await spare.reached()
    await asyncio.sleep(3)
    world.bucket.delete("head")
    return a, b, writing, spare


@pytest.mark.parametrize("to", [None, HOME, NEW])
@virtual
async def test_a_recovery_does_not_go_on_without_a_write_that_was_saved_after_its_survey(to):
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        upload = world.bucket.place(to or HOME).inject("hold", "PUT", client="b", when=lambda key: "/parts/" in key)
        recovering = asyncio.ensure_future(recover_to(b, to))
        await upload.reached()
        world.bucket.heal(spare)
        await asyncio.sleep(1)
        world.bucket.place(to or HOME).heal(upload)
        with pytest.raises(Conflict, match="again"):
            await recovering
        await recover_to(b, to)
        await writing
        assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first", "late"}


@virtual
async def test_a_write_whose_spare_comes_just_before_the_recoverys_head_is_not_called_saved():
    with World() as world:
        world.bucket.is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        swap = world.bucket.inject("hold", "PUT", "head", client="b")
        recovering = asyncio.ensure_future(recover_to(b, None))
        await swap.reached()
        world.bucket.heal(spare)
        await asyncio.sleep(1)
        world.bucket.heal(swap)
        await recovering
        with pytest.raises(OutcomeUnknown):
            await writing


@pytest.mark.parametrize("is_left_out", [True, False])
@virtual
async def test_a_late_spare_stays_only_if_the_recovery_lacked_its_round(is_left_out):
    with World() as world:
        a, b, writing, spare = await lose_head_during_a_write(world, "slow_down")
        await writing
        await recover_to(b if is_left_out else a, None)
        before = holding(world.bucket)
        world.bucket.heal(spare)
        await asyncio.sleep(30)
        assert (holding(world.bucket) != before) == is_left_out


@virtual
async def test_a_recovery_that_finds_the_store_healthy_after_all_does_not_stop_it():
    with World() as world:
        world.bucket.is_like_minio = True
        [a] = await idle(world, "a")
        await a.db.put("first", 1)
        head = world.bucket.read("head")
        world.bucket.delete("head")
        upload = world.bucket.inject("hold", "PUT", when=lambda key: "/parts/" in key)
        recovering = asyncio.ensure_future(recover_to(a, None))
        await upload.reached()
        world.bucket.write("head", head)
        world.bucket.heal()
        with pytest.raises(Conflict, match="healthy"):
            await recovering
        await a.db.put("later", 1)
