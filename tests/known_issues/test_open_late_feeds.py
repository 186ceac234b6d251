"""Open bugs in where a feed starts."""

import asyncio

from open_bugs import expect, open_bug

from bucketlog_lab.simulation import virtual


@open_bug("firth-09")
@virtual
async def test_a_feed_opened_in_an_outage_gives_a_commit_that_was_on_its_way(world):
    a, b = await world.start("a", max_staleness=0, follow=False), await world.start("b", follow=False)
    swap = world.bucket.inject("hold", "PUT", "head", client="b")
    writing = b.spawn(b.db.put("k", "first"))
    await swap.reached()
    await asyncio.sleep(3)
    world.bucket.inject("outage", client="a")
    feed = a.db.watch()
    await asyncio.sleep(5)
    world.bucket.heal()
    await writing
    await asyncio.sleep(5)
    await b.db.put("k", "second")
    expect((await anext(feed)).value == "first", "the feed went on past a write")
