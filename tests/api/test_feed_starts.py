"""Where an async feed or scan begins, and where it stands, is never off by a record."""

import asyncio

import pytest
from support.upkeep import ON_REQUEST, bulk_import

from bucketlog import Unavailable, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("delay_s", [0, 0.05, 0.5])
@virtual
async def test_a_feed_gives_the_write_that_follows_the_call(delay_s):
    with World() as world:
        a = await world.start("a", max_staleness=0, follow=False)
        await a.db.put("k", "earlier")
        world.bucket.inject("latency", "GET", "head", count=1, seconds=delay_s)
        feed = a.db.watch()
        await a.db.put("k", "first")
        await asyncio.sleep(1)
        await a.db.put("k", "second")
        assert (await anext(feed)).value == "first"


@virtual
async def test_a_feed_that_could_not_start_says_so_and_then_starts():
    with World() as world:
        a = await world.start("a", max_staleness=0, follow=False)
        world.bucket.inject("outage")
        feed = a.db.watch()
        await asyncio.sleep(100)
        with pytest.raises(Unavailable):
            await anext(feed)
        world.bucket.heal()
        reading = asyncio.ensure_future(anext(feed))
        await asyncio.sleep(0)
        await a.db.put("k", 1)
        assert (await reading).key == "k"


@pytest.mark.parametrize("writes_at_s", [29.7, 100])
@virtual
async def test_a_feed_opened_in_an_outage_skips_no_write_of_its_own_process_and_fails_none(writes_at_s):
    with World() as world:
        a = await world.start("a", max_staleness=0, follow=False)
        world.bucket.inject("outage")
        asyncio.get_running_loop().call_later(32, world.bucket.heal)
        feed = a.db.watch()
        await asyncio.sleep(writes_at_s)
        await a.db.put("k", "first")
        await a.db.put("k", "second")
        assert (await anext(feed)).value == "first"


@pytest.mark.parametrize("count", [1, 70])
@virtual
async def test_after_the_last_record_of_an_import_a_feed_stands_at_that_import(count):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        first = (await a.db.put("first", 1)).commit
        imported = await bulk_import(a.db, {f"i/{n}": n for n in range(count)})
        feed, places = a.db.watch(after=first), []
        for _ in range(count):
            await anext(feed)
            places.append(feed.commit)
        assert places == [first] * (count - 1) + [imported]


@virtual
async def test_an_async_scan_goes_on_after_an_outage_and_a_timeout():
    with World() as world:
        a = await world.start("a", max_staleness=0, follow=False)
        await a.db.commit(put={f"k{n:04}": n for n in range(3000)})
        records, values = aiter(a.db.scan()), []
        world.bucket.inject("outage")
        with pytest.raises(Unavailable):
            await anext(records)
        world.bucket.heal()
        values.append((await anext(records)).value)
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0):
                async for record in records:
                    values.append(record.value)
        assert values + [record.value async for record in records] == list(range(3000))


@pytest.mark.parametrize("outage_s", [5, 100])
@virtual
async def test_a_feed_opened_in_an_outage_skips_no_write_of_another_checkout(outage_s):
    with World() as world:
        a, b = await world.start("a", max_staleness=0, follow=False), await world.start("b", follow=False)
        await b.db.put("k", "before")
        await asyncio.sleep(3)
        world.bucket.inject("outage", client="a")
        feed = a.db.watch()
        await b.db.put("k", "first")
        await asyncio.sleep(outage_s)
        world.bucket.heal()
        await asyncio.sleep(10)
        await b.db.put("k", "second")
        assert (await anext(feed)).value == "first"


@pytest.mark.parametrize("earlier", ["a date that is ahead", "a recovery"])
@virtual
async def test_a_feed_that_starts_late_gives_no_old_commit(earlier):
    with World() as world:
        world.machine("b").clock.wall_error_s = 120 * (earlier != "a recovery")
        a, b = await world.start("a", max_staleness=0, follow=False), await world.start("b", follow=False)
        await b.db.put("k", "old")
        if earlier == "a recovery":
            world.bucket.write("head", b"damaged")
            await b.run(aio.recover(b.machine.path, environment=b.env, bucket=b.bucket))
        else:
            await asyncio.sleep(3)
        world.bucket.inject("outage", client="a")
        feed = a.db.watch()
        await asyncio.sleep(2)
        world.bucket.heal()
        await feed
        await b.db.put("k", "new")
        assert (await anext(feed)).value == "new"


@pytest.mark.parametrize("is_followed", [False, True])
@virtual
async def test_a_feed_opened_in_an_outage_gives_a_commit_that_was_on_its_way(is_followed):
    with World() as world:
        a, b = await world.start("a", max_staleness=0, follow=False), await world.start("b", follow=False)
        await b.db.put("k", "before")
        swap = world.bucket.inject("hold", "PUT", "head", client="b")
        writing = b.spawn(b.db.put("k", "first"))
        await swap.reached()
        await asyncio.sleep(3)
        outage = world.bucket.inject("outage", client="a")
        feed = a.db.watch()
        await asyncio.sleep(5)
        world.bucket.heal(*[swap] if is_followed else [swap, outage])
        await writing
        await asyncio.sleep(5)
        await b.db.put("k", "second")
        world.bucket.heal()
        assert (await anext(feed)).value == "first"
