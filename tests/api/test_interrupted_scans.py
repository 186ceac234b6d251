"""A scan that is interrupted never seems to have ended."""

import asyncio

import pytest

from bucketlog import Error, Scan
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def batch(start, count):
    return [b"%05d" % n for n in range(start, start + count)], [b"1"] * count, [1] * count


@pytest.mark.parametrize("read", [iter, Scan.keys, Scan.raw_batches])
def test_reading_on_after_ctrl_c_raises(read):
    def batches():
        yield batch(0, 1)
        raise KeyboardInterrupt

    scan = Scan(batches(), 1, "")
    with pytest.raises(KeyboardInterrupt):
        list(items := read(scan))
    for again in lambda: next(items), lambda: next(items), scan.count:
        with pytest.raises(Error, match="interrupted"):
            again()


async def test_a_cancelled_async_scan_goes_on_where_it_was():
    records, keys = aiter(Scan(iter([batch(0, 2000), batch(2000, 2000)]), 1, "")), []

    async def read():
        async for record in records:
            keys.append(record.key)

    reading = asyncio.create_task(read())
    await asyncio.sleep(0)
    assert reading.cancel()
    await asyncio.wait([reading])
    await read()
    assert keys == [f"{n:05}" for n in range(4000)]


WAYS = {"records": next, "keys": lambda scan: next(scan.keys()), "count": Scan.count, "batches": Scan.raw_batches}


@pytest.mark.parametrize("second", WAYS)
@pytest.mark.parametrize("first", WAYS)
def test_a_scan_that_has_been_read_refuses_to_give_a_part_for_the_whole(first, second):
    scan = Scan(iter([batch(0, 10), batch(10, 10)]), 1, "")
    WAYS[first](scan)
    if first == second and first in ("records", "batches"):  # these go on where they were
        WAYS[second](scan)
    else:
        with pytest.raises(Error, match="already been read"):
            WAYS[second](scan)


def test_only_a_kept_iterator_goes_on_after_a_loop_has_left_a_scan():
    scan = Scan(iter([batch(0, 10), batch(10, 10)]), 1, "")
    assert any(records := iter(scan))
    with pytest.raises(Error, match="already been read"):
        list(scan)
    with pytest.raises(Error, match="already been read"):
        aiter(scan)
    assert len(list(records)) == 19


def test_only_a_kept_iterator_goes_on_through_the_raw_batches():
    scan = Scan(iter([batch(0, 10), batch(10, 10)]), 1, "")
    assert any(batches := scan.raw_batches())
    with pytest.raises(Error, match="already been read"):
        scan.raw_batches()
    assert len(list(batches)) == 1


@virtual
async def test_a_listing_that_is_awaited_again_does_not_seem_empty():
    with World() as world:
        db = (await world.start("a")).db
        await db.put("k", 1)
        listing = db.log()
        assert len(await listing) == 1
        with pytest.raises(Error, match="already been read"):
            await listing
        with pytest.raises(Error, match="already been read"):
            aiter(listing)


@virtual
async def test_a_listing_that_is_awaited_after_a_loop_does_not_seem_empty():
    with World() as world:
        db = (await world.start("a")).db
        await db.put("k", 1)
        listing = db.log()
        assert len([commit async for commit in listing]) == 1
        with pytest.raises(Error, match="already been read"):
            await listing
