"""Where spares guard `head`, one that is put back to just before a move or a recovery takes no write."""

import asyncio

import pytest
from support.lost_heads import idle
from support.places import HOME, NEW, THIRD, open_places, recover_to, start_at
from support.upkeep import records

from bucketlog import Conflict, Diverged, OutcomeUnknown, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.places import recovery_mark
from bucketlog.protocol.position import RECOVERY_GAP
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        world.bucket.is_like_minio = world.bucket.place(NEW).is_like_minio = True
        yield world


@pytest.mark.parametrize("errand", ["move", "recover", "recover elsewhere"])
@virtual
async def test_no_second_history_begins(world, errand):
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    previous, live = world.bucket.read("head"), HOME if errand == "recover" else NEW
    if errand == "move":
        await a.run(a.db.move(NEW))
    else:
        world.bucket.delete("head")
        await recover_to(a, None if live == HOME else NEW)
    await (await start_at(world, "a", live, follow=False)).db.put("owner", "a", if_absent=True)
    world.bucket.write("head", previous)
    with pytest.raises((Conflict, OutcomeUnknown, Unavailable)):
        await b.run(b.db.put("owner", "b", if_absent=True))
    if live == HOME:
        await recover_to(b, None)
    assert open_places(world) == [live]
    await b.run(b.db.put("later", 1))
    assert (await b.db.get("owner")).value == "a"
    assert await records(b.db) == await records((await start_at(world, "c", live)).db)


@virtual
async def test_the_store_can_come_back_to_a_place_that_it_left(world):
    [a] = await idle(world, "a")
    await a.db.put("first", 1)
    await a.run(a.db.move(NEW))
    await a.run(a.db.move(HOME))
    db = (await start_at(world, "c", HOME)).db
    await db.put("later", 1)
    assert set(await records(db)) == {"first", "later"}
    await db.verify(bucket=True)


@virtual
async def test_the_end_mark_of_a_rehearsal_does_not_stop_a_store_that_moves_there(world):
    [a] = await idle(world, "a")
    await a.db.put("first", 1)
    await a.run(a.db.backup(NEW))
    last = a.db._checkout.position  # releases until 0.4.0 could rehearse a recovery in a backup
    world.bucket.place(NEW).write(names.spare_after(last), recovery_mark(last.round + RECOVERY_GAP))
    await a.run(a.db.move(NEW))
    db = (await start_at(world, "c", NEW)).db
    await db.put("later", 1)
    assert set(await records(db)) == {"first", "later"}
    await db.verify(bucket=True)


async def put_back_over_saved_writes(world):
    """The checkout that it gives has not seen them."""
    a, b = await idle(world, "a", "b")
    await a.db.put("first", 1)
    await b.db.sync()
    previous = world.bucket.read("head")
    await a.db.put("saved", 1)
    await a.db.put("saved too", 1)
    world.bucket.write("head", previous)
    return b


@virtual
async def test_a_move_does_not_go_past_saved_writes(world):
    b = await put_back_over_saved_writes(world)
    with pytest.raises(Unavailable, match="bucketlog recover"):
        await b.run(b.db.move(NEW))
    await recover_to(b, THIRD)
    assert set(await records((await start_at(world, "c", THIRD)).db)) == {"first", "saved", "saved too"}


@pytest.mark.parametrize("to", [None, NEW])
@virtual
async def test_a_recovery_finds_the_saved_writes_before_any_writer_meets_them(world, to):
    await recover_to(await put_back_over_saved_writes(world), to)
    assert set(await records((await start_at(world, "c", to or HOME)).db)) == {"first", "saved", "saved too"}


@virtual
async def test_a_recovery_takes_no_busy_store_for_one_that_was_put_back(world):
    a, b = await idle(world, "a", "b")
    looking = world.bucket.inject("hold", "LIST", "lineages/", client="b")
    recovering = asyncio.ensure_future(recover_to(b, None))
    await looking.reached()
    await a.db.put("first", 1)
    world.bucket.heal()
    with pytest.raises(Conflict, match="healthy"):
        await recovering


@virtual
async def test_a_place_that_the_store_has_left_is_not_moved_or_recovered_again(world):
    a, b = await idle(world, "a", "b")
    previous = world.bucket.read("head")
    await a.run(a.db.move(NEW))
    world.bucket.write("head", previous)
    with pytest.raises(Conflict):
        await recover_to(b, None)
    with pytest.raises(Conflict, match=NEW):
        await b.run(b.db.move(THIRD))
    assert open_places(world) == [NEW]


async def swapped_by_a_killed_writer(world):
    """The `head` that was put back ends in a rival of a saved round."""
    b = await put_back_over_saved_writes(world)
    spare = world.bucket.inject("hold", "PUT", "lineages/", client="b", when=lambda key: "/segments/" in key)
    b.spawn(b.db.put("rival", 1))
    await spare.reached()
    b.crash()
    world.bucket.heal()
    return await world.start("b", follow=False)


@virtual
async def test_a_move_does_not_take_a_rival_round_for_the_log(world):
    b = await swapped_by_a_killed_writer(world)
    with pytest.raises(Unavailable, match="bucketlog recover"):
        await b.run(b.db.move(NEW))
    await recover_to(await world.start("a", follow=False), NEW, discard=True)
    assert set(await records((await start_at(world, "c", NEW)).db)) == {"first", "saved", "saved too"}


@virtual
async def test_a_head_that_ends_in_a_rival_round_is_not_called_healthy(world):
    b = await swapped_by_a_killed_writer(world)
    with pytest.raises(Diverged):  # nothing shows that the rival was never reported
        await recover_to(b, None)
    await recover_to(b, None, discard=True)
    assert set(await records((await start_at(world, "c", HOME)).db)) == {"first", "saved", "saved too"}
