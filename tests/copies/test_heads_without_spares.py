"""A `head` is put back, and no spare has the name that would show it up."""

import asyncio

import pytest
from support.lost_heads import go_on, in_step, require_no_write_on
from support.places import HOME, NEW, recover_to
from support.spares import older_put, older_store
from support.upkeep import ON_REQUEST, fill, joined_records

from bucketlog import Conflict, Diverged, JoinRefused, NeedsUpgrade, OutcomeUnknown, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.places import FIRST_ANCHOR
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World() as world:
        yield world


@pytest.mark.parametrize("is_killed", [False, True])
@virtual
async def test_a_head_from_before_the_recovery_of_an_emptied_prefix_takes_no_write(world, is_killed):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    for key in world.bucket.keys(""):
        world.bucket.delete(key)
    world.bucket.on_write = lambda key, _: is_killed and key == "head" and ahead.machine.reboot()
    await asyncio.wait([asyncio.ensure_future(recover_to(ahead, None))], timeout=60)
    world.bucket.on_write = None
    await require_no_write_on(world, head, behind)


@virtual
async def test_a_head_from_before_a_move_away_and_back_takes_no_write(world):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    for place in NEW, HOME:
        await ahead.db.move(place)
    await require_no_write_on(world, head, behind)


@pytest.mark.parametrize("writes_without_the_wait", [0, 1, 3])
@virtual
async def test_a_head_from_before_the_wait_is_not_upgraded_again(world, writes_without_the_wait):
    (behind, ahead), head = await older_store(world, "behind", "ahead"), world.bucket.read("head")
    for number in range(writes_without_the_wait):
        older_put(world, f"earlier/{number}", has_spare=False)
    await ahead.db.upgrade()
    await ahead.db.put("owner", "first")
    world.bucket.write("head", head)
    with pytest.raises(NeedsUpgrade):
        await behind.db.put("owner", "second", if_absent=True)
    with pytest.raises(Unavailable, match="was put back"):
        await behind.db.upgrade()
    await recover_to(ahead, None)
    assert (await joined_records(world))["owner"][0] == "first"


@virtual
async def test_verify_notices_a_head_that_was_put_back_with_the_wait_off(world):
    [behind], head = await older_store(world, "behind"), world.bucket.read("head")
    older_put(world, "owner")
    world.bucket.write("head", head)
    with pytest.raises(Unavailable, match="was put back"):
        await behind.db.verify(bucket=True)


@pytest.mark.parametrize("is_at_a_fork", [False, True])
@pytest.mark.parametrize("is_new_process", [False, True])
@virtual
async def test_a_head_from_before_a_collection_takes_no_write_with_no_anchor(world, is_at_a_fork, is_new_process):
    writer, head = await behind_two_collections(world, is_at_a_fork)
    world.bucket.inject("internal", "GET", names.ANCHOR)
    await require_no_write_on(world, head, await world.start("behind", follow=False) if is_new_process else writer)


@pytest.mark.parametrize("is_at_a_fork", [False, True])
@pytest.mark.parametrize("is_new_process", [False, True])
@virtual
async def test_a_head_that_is_put_back_with_its_anchor_takes_no_write(world, is_at_a_fork, is_new_process):
    writer, head = await behind_two_collections(world, is_at_a_fork)
    world.bucket.write(names.ANCHOR, FIRST_ANCHOR)
    await require_no_write_on(world, head, await world.start("behind", follow=False) if is_new_process else writer)


@virtual
async def test_a_write_looks_for_the_spare_before_its_own_only_after_a_quiet_minute(world):
    world.tuning = ON_REQUEST
    (writer,), _ = await in_step(world, "writer")
    await writer.db.put("k", 0)
    for pause_s, expected in (50, 0), (50, 0), (70, 1), (0, 0):
        await asyncio.sleep(pause_s)
        looks = world.bucket.inject("slow_reply", "GET", seconds=0, when=lambda key: "/segments/" in key)
        await writer.db.put("k", pause_s)
        world.bucket.heal(looks)
        assert looks.fired == expected


async def behind_two_collections(world, is_at_a_fork):
    """Gives a checkout, and the `head` that it has seen."""
    world.tuning = ON_REQUEST
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    if is_at_a_fork:
        await ahead.db.rewind(0)
    await go_on(ahead)
    for _ in range(2):
        await fill(ahead.db, 30)
        await asyncio.sleep(2 * 3600)
        await ahead.db.gc()
    return behind, head


@pytest.mark.parametrize("killed_at", ["head", "/segments/"])
@virtual
async def test_no_reader_shows_a_round_that_was_built_on_a_head_from_before_a_collection(world, killed_at):
    world.bucket.is_like_minio = True
    (behind, ahead, reader), _ = await in_step(world, "behind", "ahead", "reader")
    head = world.bucket.objects["head"]
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.objects["head"] = head
    world.bucket.on_write = lambda key, _: killed_at in key and behind.crash()
    behind.spawn(behind.db.put("owner", "second", if_absent=True))
    await asyncio.sleep(5)
    assert b"second" in world.bucket.read("head")
    with pytest.raises(Unavailable, match="put back"):
        await reader.db.sync()


@virtual
async def test_an_unsaved_write_on_a_head_that_was_put_back_blocks_no_recovery(world):
    (behind, ahead), _ = await in_step(world, "behind", "ahead")
    await behind.db.put("own", 1)
    head = world.bucket.objects["head"]
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.objects["head"] = head
    throttled = world.bucket.inject("slow_down", "DELETE", client="behind")
    with pytest.raises(OutcomeUnknown):
        await behind.db.put("owner", "second", if_absent=True)
    assert throttled.fired
    behind.crash()
    await recover_to(ahead, None)
    assert (await joined_records(world))["owner"][0] == "first"


@virtual
async def test_no_store_moves_onto_a_recovery_that_was_given_up(world):
    (behind, ahead), _ = await in_step(world, "behind", "ahead")
    earlier = dict(world.bucket.objects)
    for number in range(20):
        await ahead.db.put("lost", number)
    world.bucket.objects = earlier
    closing = world.bucket.inject("hang", "PUT", client="ahead", when=lambda key: "/heads/" in key)
    recovering = asyncio.ensure_future(recover_to(ahead, NEW))
    await closing.reached()
    ahead.machine.reboot()
    recovering.cancel()
    await asyncio.sleep(3600)
    with pytest.raises(JoinRefused, match="unfinished recovery"):
        await behind.db.move(NEW)
    assert await behind.db.put("k", 1)


async def pause_in_its_upload(world, operator, to):
    """Gives a function that lets the recovery go on to its end."""
    upload = world.bucket.place(to or HOME).inject("hold", "PUT", names.LINEAGES, client="operator")
    recovering = asyncio.ensure_future(recover_to(operator, to))
    await upload.reached()

    async def resume():
        world.bucket.place(to or HOME).heal(upload)
        return await recovering

    return resume


@virtual
async def test_a_recovery_notices_a_write_that_was_collected_during_its_upload(world):
    (saver, operator), head = await in_step(world, "saver", "operator")
    world.bucket.delete("head")
    resume = await pause_in_its_upload(world, operator, None)
    world.bucket.write("head", head)
    await saver.db.put("saved", 1)
    await saver.db.snapshot()
    await saver.db.gc(keep_history=0)
    world.bucket.delete("head")
    with pytest.raises(Conflict):
        await resume()


@virtual
async def test_a_refused_recovery_does_not_lower_the_anchor(world):
    (behind, ahead, operator), _ = await in_step(world, "behind", "ahead", "operator")
    head = world.bucket.read("head")
    world.bucket.delete("head")
    resume = await pause_in_its_upload(world, operator, None)
    world.bucket.write("head", head)
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    anchor = world.bucket.read(names.ANCHOR)
    with pytest.raises(Conflict):
        await resume()
    assert world.bucket.read(names.ANCHOR) == anchor
    await require_no_write_on(world, head, behind)


@virtual
async def test_a_paused_recovery_stops_no_store_that_has_moved_there_meanwhile(world):
    (behind, operator), _ = await in_step(world, "behind", "operator")
    earlier = dict(world.bucket.objects)
    for number in range(20):
        await operator.db.put("lost", number)
    world.bucket.objects = earlier
    resume = await pause_in_its_upload(world, operator, NEW)
    world.bucket.place(NEW).objects.clear()  # or the move would be refused
    await behind.db.move(NEW)
    await behind.db.put("k", 1)
    with pytest.raises(Conflict):
        await resume()
    assert await behind.db.put("k", 2)


@virtual
async def test_an_older_head_from_before_a_collection_that_stated_nothing_takes_no_write_and_no_upgrade(world):
    (behind, ahead), head = await older_store(world, "behind", "ahead"), world.bucket.read("head")
    await ahead.db.upgrade()
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.write("head", head)
    world.bucket.write(names.ANCHOR, FIRST_ANCHOR)  # as release 0.3.0's collections left it
    with pytest.raises(NeedsUpgrade):
        await behind.db.put("owner", "second", if_absent=True)
    with pytest.raises(Unavailable, match="was put back"):
        await behind.db.upgrade()


@pytest.mark.parametrize("goes_back", ["head", "the whole bucket"])
@virtual
async def test_a_round_on_a_head_that_was_put_back_blocks_a_recovery_only_if_it_may_be_saved(world, goes_back):
    (behind, ahead), _ = await in_step(world, "behind", "ahead")
    earlier = dict(world.bucket.objects)
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    if goes_back == "head":
        world.bucket.objects["head"] = earlier["head"]
        world.bucket.on_write = lambda key, _: key == "head" and behind.crash()
    else:
        world.bucket.objects = earlier
    behind.spawn(behind.db.put("owner", "second", if_absent=True))
    await asyncio.sleep(5)
    world.bucket.on_write = None
    world.bucket.delete(names.spare_after(HeadBytes(earlier["head"].body).header.position))
    assert b"second" in world.bucket.read("head")
    if goes_back == "head":
        await recover_to(ahead, None)
        assert (await joined_records(world))["owner"][0] == "first"
    else:
        with pytest.raises(Diverged):
            await recover_to(ahead, None)
