"""Open bugs in which a `head` that was put back takes a write."""

import asyncio
from contextlib import suppress

from copies.test_head_from_before_a_collection import go_on
from copies.test_recoveries_ahead_of_spares import write_on_an_unknown_head
from copies.test_rival_rounds import in_step
from open_bugs import expect, open_bug
from replica.test_shared_checks import is_spare
from upkeep_helpers import head_of
from waiting import until_async

from bucketlog import Conflict, Error
from bucketlog.api.database import checkout_of
from bucketlog.protocol import names
from bucketlog.protocol.places import FIRST_ANCHOR
from bucketlog.replica.mirror_trust import NEVER
from bucketlog_lab.simulation import virtual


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


@open_bug("ahead-04")
@virtual
async def test_a_recovery_notices_a_write_on_an_unknown_head_that_comes_and_goes_during_its_swap(world):
    recovering = await write_on_an_unknown_head(world, "head")
    with suppress(Conflict):
        expect(not await recovering, "the recovery lacks a saved write")


async def confirms_a_rival_in_an_emptied_prefix(world, asks_ahead):
    (maker, poster, ahead), _ = await in_step(world, "maker", "poster", "ahead")
    await maker.db.snapshot()
    await poster.db.sync()
    head, confirmer = world.bucket.read(names.HEAD), checkout_of(poster.db)._log.confirmer
    maker.pause(), poster.pause()
    assert await ahead.db.put("owner", "first", if_absent=True)
    if asks_ahead:
        world.bucket.inject("missing", "GET", client="poster", when=is_spare, count=1)
        confirmer.ask_ahead()
    await asyncio.sleep(0.05)
    world.bucket.objects.clear()
    world.bucket.write(names.HEAD, head)
    maker.resume(), poster.resume()
    world.bucket.on_write = lambda key, _: is_spare(key) and maker.crash()
    maker.spawn(maker.db.put("owner", "second", if_absent=True))
    await until_async(lambda: maker.crashed, 5, 0.005)
    world.bucket.on_write, frame = None, head_of(world).frames[-1]
    await poster.run(poster.db.sync())
    with suppress(Error):
        await poster.run(confirmer.confirm_verdict(frame, frame.lineage, NEVER, None))
        return True
    return False


@virtual
async def test_a_later_read_of_the_anchor_shows_that_the_prefix_was_emptied(world):
    assert not await confirms_a_rival_in_an_emptied_prefix(world, asks_ahead=False)


@open_bug("fir-06")
@virtual
async def test_an_early_read_of_the_anchor_confirms_no_round_in_a_prefix_that_was_emptied_since(world):
    expect(not await confirms_a_rival_in_an_emptied_prefix(world, asks_ahead=True), "two writers won one key")
