"""`head` is lost while its last round's spare is on the way, and that lands during or after a recovery."""

import asyncio

import pytest
from copies.places import HOME, NEW, open_places, recover_to, start_at
from copies.test_erasure_after_recovery import holding
from copies.test_left_out import idle
from maintenance.test_erasure import SECRET
from upkeep_helpers import records

from bucketlog import Conflict, NotLive, OutcomeUnknown, Unavailable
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


async def rot_the_last_spare(world):
    """As MinIO treats an object whose metadata is damaged. Gives the checkout that lacks its round, and the other."""
    world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    await b.db.sync()
    before = set(world.bucket.objects)
    await a.db.put("last", 2)
    [spare] = (key for key in set(world.bucket.objects) - before if "/segments/" in key)
    world.bucket.delete(spare)
    for method in "GET", "PUT", "DELETE":
        world.bucket.inject("internal", method, spare)
    return b, a


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_a_recovery_can_be_told_to_do_without_an_end_mark_that_cannot_be_stored(to):
    with World() as world:
        behind, _ = await rot_the_last_spare(world)
        world.bucket.delete("head")
        with pytest.raises(Unavailable, match="--discard"):
            await recover_to(behind, to)
        await recover_to(behind, to, discard=True)
        assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first"}


@virtual
async def test_a_recovery_that_does_without_its_end_mark_still_looks_for_a_late_write():
    with World() as world:
        world.bucket.is_like_minio = True
        _, b, _, spare = await lose_head_during_a_write(world)
        mark = world.bucket.inject("slow_down", "PUT", client="b", when=lambda key: "/segments/" in key)
        recovering = asyncio.ensure_future(recover_to(b, None, discard=True))
        await mark.reached()
        world.bucket.heal(spare)
        with pytest.raises(Conflict, match="again"):
            await recovering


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


@virtual
async def test_a_recovery_that_loses_to_a_move_does_not_stop_the_store():
    with World() as world:
        world.bucket.is_like_minio = (new := world.bucket.place(NEW)).is_like_minio = True
        a, b = await idle(world, "a", "b")
        await a.db.put("first", 1)
        opening = new.inject("hold", "PUT", "head", client="a", when=lambda _: HOME not in open_places(world))
        moving = a.spawn(a.db.move(NEW))
        await opening.reached()
        swap = new.inject("hold", "PUT", "head", client="b")
        recovering = asyncio.ensure_future(recover_to(b, NEW))
        await swap.reached()
        new.heal(opening)
        await moving
        new.heal(swap)
        with pytest.raises(Conflict):
            await recovering
        await (await start_at(world, "c", NEW)).db.put("later", 1)


@virtual
async def test_a_recovery_that_loses_to_one_further_ahead_does_not_stop_the_store():
    with World() as world:
        world.bucket.is_like_minio = True
        a, b = await idle(world, "a", "b")
        await b.db.put("first", 1)
        await asyncio.sleep(5)
        await a.db.put("second", 1)
        world.bucket.objects.clear()
        swaps, recoveries = [], []
        for name, node in ("a", a), ("b", b):
            swaps.append(world.bucket.inject("hold", "PUT", "head", client=name))
            recoveries.append(asyncio.ensure_future(recover_to(node, None)))
            await swaps[-1].reached()
        world.bucket.heal(swaps[0])
        await recoveries[0]
        world.bucket.heal(swaps[1])
        with pytest.raises(Conflict):
            await recoveries[1]
        await a.db.put("later", 1)


@virtual
async def test_a_second_try_shuts_a_late_write_out_of_the_place_that_the_first_closed():
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        _, b, writing, spare = await lose_head_during_a_write(world)
        marks = world.bucket.inject("slow_down", "PUT", "lineages/", client="b", when=lambda key: "/segments/" in key)
        with pytest.raises(Unavailable):
            await recover_to(b, NEW, timeout=2)
        world.bucket.heal(marks)
        await recover_to(b, NEW)
        world.bucket.heal(spare)
        with pytest.raises(OutcomeUnknown):
            await writing


async def put_back_after_an_interrupted_recovery(world):
    world.bucket.is_like_minio = True
    [a] = await idle(world, "a")
    await a.db.put("first", 1)
    head = world.bucket.read("head")
    world.bucket.delete("head")
    world.bucket.inject("internal", "PUT", "head")
    with pytest.raises(OutcomeUnknown):
        await recover_to(a, None, timeout=3)
    world.bucket.heal()
    world.bucket.write("head", head)
    return a


@virtual
async def test_a_store_that_its_next_write_would_stop_is_not_called_healthy():
    with World() as world:
        a = await put_back_after_an_interrupted_recovery(world)
        with pytest.raises(NotLive, match="Try any write"):
            await recover_to(a, None)
        with pytest.raises(OutcomeUnknown):
            await a.db.put("failed", 1)
        await recover_to(a, None)
        await a.db.put("later", 1)
        assert set(await records(a.db)) >= {"first", "later"}
