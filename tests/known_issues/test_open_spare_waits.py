"""Open bugs of the wait for spares."""

import asyncio

from open_bugs import expect_no, open_bug
from support.lost_heads import go_on, in_step
from support.places import recover_to

from bucketlog import Diverged, OutcomeUnknown
from bucketlog_lab.simulation import virtual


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
async def test_a_writer_that_is_killed_after_its_spare_on_a_head_that_was_put_back_blocks_no_recovery(world):
    (behind, ahead), _ = await in_step(world, "behind", "ahead")
    head = world.bucket.objects["head"]
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.objects["head"] = head
    world.bucket.on_write = lambda key, _: "/segments/" in key and behind.crash()
    behind.spawn(behind.db.put("owner", "second", if_absent=True))
    await asyncio.sleep(5)
    world.bucket.on_write = None
    assert b"second" in world.bucket.read("head")
    with expect_no(Diverged):
        await recover_to(ahead, None)
