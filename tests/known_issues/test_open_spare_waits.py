"""Open bugs of the wait for spares."""

import asyncio
from contextlib import suppress

from copies.places import NEW, recover_to
from copies.test_head_from_before_a_collection import go_on
from copies.test_rival_rounds import in_step
from open_bugs import expect, expect_no, open_bug

from bucketlog import Diverged, OutcomeUnknown, Unavailable
from bucketlog_lab.simulation import virtual


async def expect_no_write_on(world, head, node):
    world.bucket.write("head", head)
    with suppress(OutcomeUnknown, Unavailable):
        expect(not await node.db.put("owner", "second", if_absent=True), "two writers won one key")


@open_bug("buoy-01")
@virtual
async def test_a_head_from_before_a_move_away_and_back_takes_no_write(world):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    for place in NEW, (await ahead.db.status()).url:
        await ahead.db.move(place)
    await expect_no_write_on(world, head, behind)


@open_bug("buoy-09")
@virtual
async def test_a_write_is_saved_though_each_request_takes_five_seconds(world):
    await in_step(world, "a", "b")
    world.bucket.inject("slow_reply", seconds=5)
    writer = await world.start("a", follow=False)
    with expect_no(OutcomeUnknown):
        await writer.db.put("k", 1)


@open_bug("buoy-07")
@virtual
async def test_a_killed_writer_on_a_head_that_was_put_back_blocks_no_recovery(world):
    (behind, ahead), _ = await in_step(world, "behind", "ahead")
    head = world.bucket.objects["head"]
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.objects["head"] = head
    world.bucket.on_write = lambda key, _: key == "head" and behind.crash()
    behind.spawn(behind.db.put("owner", "second", if_absent=True))
    await asyncio.sleep(5)
    world.bucket.on_write = None
    assert b"second" in world.bucket.read("head")
    with expect_no(Diverged):
        await recover_to(ahead, None)
