"""Open bugs in which a `head` that was put back takes a write."""

import asyncio
from contextlib import suppress

from open_bugs import expect, expect_no, open_bug
from support.counted_reads import is_spare
from support.file_stage import TUNING as FILE_TUNING
from support.file_stage import recover_from_before_a_collection
from support.lost_heads import go_on, in_step

from bucketlog import Error, Unavailable
from bucketlog.protocol import names
from bucketlog.protocol.places import FIRST_ANCHOR
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("review-04")
@virtual
async def test_a_young_head_that_is_put_back_with_its_anchor_after_an_erasure_takes_no_write(world):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await go_on(ahead)
    await ahead.db.gc(keep_history=0)
    world.bucket.write(names.HEAD, head)
    world.bucket.write(names.ANCHOR, FIRST_ANCHOR)
    with suppress(Error):
        expect(not await behind.db.put("owner", "second", if_absent=True), "two writers won one key")


@open_bug("hemlock-02")
@virtual
async def test_a_write_on_a_head_that_was_put_back_is_not_saved_if_the_prefix_is_emptied_during_its_check(world):
    (behind, ahead), head = await in_step(world, "behind", "ahead")
    await ahead.db.put("owner", "first", if_absent=True)
    world.bucket.write(names.HEAD, head)
    spare = world.bucket.inject("hold", "PUT", client="behind", when=is_spare)
    writing = behind.spawn(behind.db.put("owner", "second", if_absent=True))
    await spare.reached()
    await asyncio.sleep(0.1)  # it has read the anchor
    world.bucket.objects.clear()
    world.bucket.heal(spare)
    with suppress(Error):
        expect(not await writing, "two writers won one key")


@open_bug("piece-01")
@virtual
async def test_a_delete_that_is_under_way_takes_no_file_from_a_recovery():
    with World(tuning=FILE_TUNING) as world:
        hold = world.bucket.inject("hold", "DELETE", "lineages/uploads/", client="b", count=1)
        with expect_no(Unavailable, "Part of the file"):
            await recover_from_before_a_collection(world, hold)
