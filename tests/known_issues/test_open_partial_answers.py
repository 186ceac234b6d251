"""Open bugs in which a caller is told only a part of what happened."""

import asyncio
from contextlib import suppress

from copies.test_left_out import idle
from open_bugs import Symptom, expect, open_bug

from bucketlog import Error, LeaseLost, Unavailable
from bucketlog_lab.simulation import virtual


@open_bug("streams-05")
@virtual
async def test_a_feed_opened_in_an_outage_skips_no_write_of_another_checkout(world):
    a, b = await world.start("a", max_staleness=0, follow=False), await world.start("b", follow=False)
    world.bucket.inject("outage", client="a")
    feed = a.db.watch()
    await asyncio.sleep(1)
    await b.db.put("k", "first")
    with suppress(Unavailable):
        await anext(feed)
    world.bucket.heal()
    change = asyncio.ensure_future(anext(feed))
    await asyncio.sleep(10)
    await b.db.put("k", "second")
    expect((await change).value == "first", "the feed went on past a write")


@open_bug("wrong-19")
@virtual
async def test_a_second_loop_over_a_scan_does_not_give_a_part_for_the_whole(world):
    [a] = await idle(world, "a")
    await a.db.commit(put=dict.fromkeys("abc", 1))
    scan = (await a.db.view()).scan()
    assert any(record.key == "a" for record in scan)
    with suppress(Error):
        expect([record.key for record in scan] == list("abc"), "the second loop gave only the rest")


@open_bug("ledger-02")
@virtual
async def test_a_break_is_reported_though_a_takeover_came_before_the_release(world):
    a, b = await world.start("a"), await world.start("b")

    async def hold():
        async with a.db.lease("x", ttl=30):
            await asyncio.sleep(8)
            world.bucket.inject("outage", client="a")
            await b.run(b.db.break_lease("x"))

    async def take_over():
        async with b.db.lease("x", wait=60):
            pass

    holding = a.spawn(hold())
    await asyncio.sleep(1)
    taking = b.spawn(take_over())
    await asyncio.sleep(9)
    a.machine.freeze()
    await taking
    a.machine.thaw()
    await asyncio.sleep(22)
    assert not holding.done()
    world.bucket.heal()
    with suppress(LeaseLost):
        await holding
        raise Symptom("the block ended as if its lease had not been broken")
