"""The spare that would show up an old `head` has been collected."""

import asyncio

import pytest
from support.lost_heads import go_on, in_step, require_no_write_on
from support.places import NEW, recover_to, start_at
from support.upkeep import joined_records

from bucketlog import Error, OutcomeUnknown, Unavailable
from bucketlog.bucket.interface import WHATEVER
from bucketlog.protocol import names
from bucketlog.protocol.places import FIRST_ANCHOR
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture(params=["like S3", "like MinIO"])
def world(request):
    with World() as world:
        world.bucket.is_like_minio = request.param == "like MinIO"
        yield world


@pytest.mark.parametrize("anchor", ["sound", "missed once", "unreadable", "silent", "damaged", "deleted"])
@pytest.mark.parametrize("is_new_process", [False, True])
@virtual
async def test_it_takes_no_write_and_a_recovery_keeps_the_saved_ones(world, is_new_process, anchor):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.write("head", head)
    if anchor in ("missed once", "unreadable"):
        world.bucket.inject("internal", "GET", names.ANCHOR, count=1 if anchor == "missed once" else 1000)
    elif anchor == "silent":
        world.bucket.inject("hang", "GET", names.ANCHOR)
    elif anchor == "damaged":
        world.bucket.write(names.ANCHOR, b"rot")
    elif anchor == "deleted":
        world.bucket.delete(names.ANCHOR)
    writer = await world.start("behind", follow=False) if is_new_process else behind
    with pytest.raises((OutcomeUnknown, Unavailable), match="recover"):
        await writer.db.put("owner", "second", if_absent=True)
    world.bucket.heal()
    await recover_to(ahead, None)
    assert {key: value for key, (value, _) in (await joined_records(world)).items()} == {
        "first": 1,
        "owner": "first",
        "later": 1,
    }


@virtual
async def test_a_collection_deletes_no_spare_if_head_goes_back_before_the_anchor_is_replaced(world):
    (_, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    stating = world.bucket.inject("hold", "PUT", names.ANCHOR)
    collecting = ahead.spawn(ahead.db.gc(keep_history=0))
    await stating.reached()
    before = world.bucket.keys("lineages/")
    world.bucket.write("head", head)
    world.bucket.heal()
    with pytest.raises(Error):
        await collecting
    assert world.bucket.keys("lineages/") == before


@virtual
async def test_a_writer_that_is_held_up_through_a_collection_stops_nothing(world):
    (slow, other), _ = await in_step(world, "slow", "other")
    anchor = world.bucket.inject("hold", "GET", names.ANCHOR, client="slow")
    writing = slow.spawn(slow.db.put("slow", 1))
    await anchor.reached()
    slow.pause()
    await go_on(other)
    await other.db.gc(keep_history=0)
    world.bucket.heal()
    slow.resume()
    assert (await writing).commit == 2 and await other.db.put("k", 1)


@virtual
async def test_the_anchor_of_a_rehearsal_stops_no_store_that_moves_to_its_place(world):
    (owner, rehearser), _ = await in_step(world, "owner", "rehearser")
    await recover_to(rehearser, NEW, force=True)
    await go_on(rehearsal := await start_at(world, "rehearsal", NEW))
    await rehearsal.db.gc(keep_history=0)
    await rehearsal.db.close()
    await asyncio.sleep(1)
    for key in set((place := world.bucket.place(NEW)).objects) - {names.ANCHOR}:
        place.delete(key)
    await owner.db.move(NEW)
    assert await owner.db.put("k", 1)


@virtual
async def test_an_upgrade_states_what_an_older_release_has_collected(world):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.write(names.ANCHOR, FIRST_ANCHOR)
    await ahead.db.upgrade()
    await require_no_write_on(world, head, behind)


@virtual
async def test_reads_of_the_anchor_that_hang_stop_no_write(world):
    await in_step(world, "a", "b")
    world.bucket.inject("hang", "GET", names.ANCHOR)
    assert await (await world.start("b", follow=False)).db.put("k", 1)


@virtual
async def test_a_collection_replaces_an_anchor_whose_rot_fails_conditional_writes(world, monkeypatch):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    rot, put = [world.bucket.inject("internal", method, names.ANCHOR) for method in ("GET", "PUT")], ahead.bucket.put

    async def put_as_minio_does(key, body, *, replaces, **options):
        while rot and (key, replaces) == (names.ANCHOR, WHATEVER):
            world.bucket.heal(rot.pop())
        return await put(key, body, replaces=replaces, **options)

    monkeypatch.setattr(ahead.bucket, "put", put_as_minio_does)
    await ahead.db.gc(keep_history=0)
    await require_no_write_on(world, head, behind)


@virtual
async def test_the_trail_proves_it_to_be_ours_to_a_checkout_that_slept_through_the_collection(world):
    (idle, busy), _ = await in_step(world, "idle", "busy")
    await busy.db.put("between", 1)
    head = world.bucket.read("head")
    await go_on(busy)
    await busy.db.gc(keep_history=0)
    await idle.db.sync()
    world.bucket.write("head", head)
    await recover_to(idle, None)
    assert set(await joined_records(world)) == {"first", "between", "owner", "later"}
