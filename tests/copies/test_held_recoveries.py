"""A recovery's swap is held up, while `head` is put back, takes a saved write and is lost again."""

import asyncio
from contextlib import nullcontext

import pytest
from copies.unfinished_recoveries import kill_after_its_swap
from support.lost_heads import in_step
from support.places import HOME, NEW, recover_to, start_at
from support.spares import older_put, older_store
from support.upkeep import joined_records, records

from bucketlog import Conflict, Error, OutcomeUnknown, Unavailable
from bucketlog.protocol import encoding
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture(params=["like Amazon S3", "like MinIO"])
def world(request):
    with World() as world:
        for place in world.bucket, world.bucket.place(NEW):
            place.is_like_minio, place.is_behind_proxy = request.param == "like MinIO", True
        yield world


def is_spare(key):
    return "/segments/" in key


async def save_under_a_held_swap(world, to=None, **options):
    """Gives the checkouts, the recovery and the fault that holds its swap."""
    (saver, operator), head = await in_step(world, "saver", "operator")
    world.bucket.delete("head")
    swap = world.bucket.inject("hold", "PUT", "head", client="operator")
    recovering = asyncio.ensure_future(recover_to(operator, to, **options))
    await swap.reached()
    world.bucket.write("head", head)
    await saver.db.put("saved", 1)
    world.bucket.delete("head")
    return saver, operator, recovering, swap


@pytest.mark.parametrize(("can_mark", "without"), [(True, []), (False, []), (False, [f"{HOME}/lineages/"])])
@pytest.mark.parametrize("discard", [False, True])
@virtual
async def test_the_recovery_keeps_the_write(world, discard, can_mark, without):
    saver, _, recovering, swap = await save_under_a_held_swap(world, discard=discard, without=without)
    if not can_mark:
        world.bucket.inject("slow_down", "PUT", client="operator", when=is_spare)
    world.bucket.heal(swap)
    with nullcontext() if can_mark or without else pytest.raises(OutcomeUnknown, match="--without"):
        await recovering
    await saver.db.put("later", 1)
    assert set(await joined_records(world)) == {"first", "saved", "later"}


@pytest.mark.parametrize("to", [HOME, NEW])
@virtual
async def test_a_recovery_to_a_named_place_keeps_the_write_at_its_second_try(world, to):
    _, operator, recovering, swap = await save_under_a_held_swap(world, to)
    world.bucket.heal(swap)
    with pytest.raises(Conflict, match="again"):
        await recovering
    await recover_to(operator, to)
    assert set(await records((await start_at(world, "c", to)).db)) == {"first", "saved"}


@pytest.mark.parametrize("errand", ["join", "sync", "put", "gc", "move"])
@virtual
async def test_nothing_shows_or_builds_on_a_killed_recovery_that_lacks_the_write(world, errand):
    saver, operator, recovering, swap = await save_under_a_held_swap(world)
    await kill_after_its_swap(world, operator, recovering, swap)
    errands = {
        "join": lambda: world.start("reader"),
        "sync": saver.db.sync,
        "put": lambda: saver.db.put("unsaved", 1),
        "gc": lambda: saver.db.gc(keep_history=0),
        "move": lambda: saver.run(saver.db.move(NEW)),
    }
    with pytest.raises(Unavailable, match="bucketlog recover"):
        await errands[errand]()
    await recover_to(await world.start("operator", follow=False), None)
    assert set(await joined_records(world)) == {"first", "saved"}


@virtual
async def test_a_writer_that_cannot_store_the_end_mark_does_not_go_on(world):
    saver, operator, recovering, swap = await save_under_a_held_swap(world)
    await kill_after_its_swap(world, operator, recovering, swap)
    old = {key for key in world.bucket.objects if is_spare(key)}
    world.bucket.inject("slow_down", "PUT", when=old.__contains__)
    with pytest.raises(Unavailable):
        await (await world.start("new", follow=False)).db.put("unsaved", 1)
    world.bucket.heal()
    await recover_to(saver, None)
    assert set(await joined_records(world)) == {"first", "saved"}


@virtual
async def test_recover_finishes_what_a_killed_recovery_left(world):
    _, operator, recovering, swap = await save_under_a_held_swap(world)
    await kill_after_its_swap(world, operator, recovering, swap)
    await recover_to(await world.start("operator", follow=False), None)
    assert set(await joined_records(world)) == {"first", "saved"}


@virtual
async def test_a_spare_that_comes_after_a_finished_recovery_does_not_stop_the_store(world):
    (writer, operator), _ = await in_step(world, "writer", "operator")
    spare = world.bucket.inject("hold", "PUT", client="writer", when=is_spare)
    writing = writer.spawn(writer.db.put("unsaved", 1))
    await spare.reached()
    world.bucket.delete("head")
    world.bucket.inject("slow_down", "PUT", client="operator", when=is_spare)
    await recover_to(operator, None, timeout=2, without=[f"{HOME}/lineages/"])
    world.bucket.heal()
    with pytest.raises(OutcomeUnknown):
        await writing
    await operator.db.put("later", 1)
    assert set(await joined_records(world)) == {"first", "later"}


@pytest.mark.parametrize("remains", ["spare", "old version"])
@pytest.mark.parametrize("to", [None, HOME, NEW])
@pytest.mark.parametrize("held", ["snapshot", "first PUT of head", "last PUT of head"])
@virtual
async def test_an_older_store_that_does_not_wait_keeps_the_write_too(held, to, remains):
    with World() as world:
        world.bucket.is_versioned = remains == "old version"
        [operator], head = await older_store(world, "operator"), world.bucket.read("head")
        await asyncio.sleep(5)
        world.bucket.delete("head")
        place = world.bucket.place(to or HOME) if held == "snapshot" else world.bucket
        is_held = {
            "snapshot": lambda key: "/parts/" in key,
            "first PUT of head": lambda key: key == "head",
            "last PUT of head": lambda key: key == "head" and (to == NEW or world.bucket.read("head") is not None),
        }
        fault = place.inject("hold", "PUT", client="operator", when=is_held[held])
        recovering = asyncio.ensure_future(recover_to(operator, to))
        await fault.reached()
        world.bucket.write("head", head)
        older_put(world, "saved", has_spare=remains == "spare")
        await asyncio.sleep(1)
        world.bucket.delete("head")
        place.heal(fault)
        with pytest.raises((Conflict, OutcomeUnknown)):
            await recovering
        await recover_to(operator, to)
        assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first", "saved"}


@pytest.mark.parametrize("remains", ["spare", "old version"])
@pytest.mark.parametrize("to", [None, HOME, NEW])
@pytest.mark.parametrize("is_killed", [False, True])
@virtual
async def test_its_writes_are_kept_though_the_recovery_is_killed_at_its_swap(is_killed, to, remains):
    with World() as world:
        bucket = world.bucket
        bucket.is_behind_proxy, bucket.is_versioned = True, remains == "old version"
        [operator] = await older_store(world, "operator")
        await asyncio.sleep(5)
        await operator.db.sync()
        head = bucket.read("head")
        bucket.delete("head")
        swap = bucket.inject("hold", "PUT", "head", client="operator")
        recovering = asyncio.ensure_future(recover_to(operator, to))
        await swap.reached()
        bucket.write("head", head)
        older_put(world, "spared")
        older_put(world, "saved", has_spare=remains == "spare")
        await asyncio.sleep(1)
        bucket.delete("head")
        if is_killed:
            bucket.on_write = lambda key, _: key == "head" and operator.machine.reboot()
        bucket.heal(swap)
        await asyncio.wait([recovering], timeout=60)
        bucket.on_write = None
        if recovering.cancel() or recovering.cancelled() or isinstance(recovering.exception(), Conflict):
            await recover_to(await world.start("operator", follow=False), to)
        assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first", "spared", "saved"}


@virtual
async def test_a_release_that_does_not_check_the_end_mark_refuses_the_head_of_a_recovery(world, monkeypatch):
    saver, operator, recovering, swap = await save_under_a_held_swap(world)
    await kill_after_its_swap(world, operator, recovering, swap)
    with monkeypatch.context() as patch, pytest.raises(Error, match="Upgrade bucketlog"):
        patch.setattr(encoding, "FORMATS", (1, 2))  # as in release 0.2.3
        await world.start("old", follow=False)
    await recover_to(saver, None)
    assert set(await joined_records(world)) == {"first", "saved"}


@virtual
async def test_a_recovery_does_not_offer_to_discard_a_store_that_reopened_during_its_survey(world):
    (saver, operator), head = await in_step(world, "saver", "operator")
    world.bucket.delete("head")
    survey = world.bucket.inject("hold", "LIST", "lineages/", client="operator", when=lambda key: key == "lineages/")
    recovering = asyncio.ensure_future(recover_to(operator, NEW))
    await survey.reached()
    operator.pause()
    world.bucket.write("head", head)
    await saver.db.put("saved", 1)
    for key in filter(is_spare, world.bucket.keys("lineages/")):  # so that nothing leads the survey to the next round
        world.bucket.delete(key)
    await saver.db.put("saved", 2)
    world.bucket.heal(survey)
    operator.resume()
    with pytest.raises(Conflict, match="takes writes again"):
        await recovering
