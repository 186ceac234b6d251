"""What writes of many bytes cost their writer and its followers. Time here is virtual."""

import asyncio
from random import Random

import pytest
from msgspec.json import encode

from bucketlog.api.database import checkout_of
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.pages import Pages
from bucketlog.protocol.polling import POLLING_KEY, Polling
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import Writes
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.loop import true_time
from bucketlog_lab.simulation.world import World


def values(count, size):
    random = Random(0)
    return {f"k{n}": random.randbytes(size // 2).hex() for n in range(count)}


def attachments(world):
    return sum("/attachments/" in key for key in world.bucket.objects)


@pytest.mark.parametrize(("count", "one_shot"), [(100, False), (1000, False), (100, True)])
@virtual
async def test_a_series_uploads_a_few_times_its_size(count, one_shot):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a, records = await world.start("a", follow=not one_shot), values(count, 60_000)
        for key, value in records.items():
            await a.db.put(key, value)
            if one_shot:
                await a.run(a.db.close())
                a = await world.start("a", follow=False)
        assert world.bucket.bytes["PUT"] < 3 * count * 60_000
        b = await world.start("b")
        assert {record.key: record.value async for record in b.db.scan()} == records


@pytest.mark.parametrize("case", ["seldom", "together", "compressible", "small"])
@virtual
async def test_others_cost_followers_no_request(case):
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a, records = await world.start("a"), values(20, 10_000 if case == "small" else 60_000)
        if case == "together":
            await a.db.put("first", records["k0"])
            await asyncio.gather(*(a.db.put(key, value) for key, value in records.items()))
        for key, value in records.items() if case != "together" else ():
            await a.db.put(key, "x" * 60_000 if case == "compressible" else value)
            await asyncio.sleep(6 * (case == "seldom"))
        assert attachments(world) <= (case == "together")


@virtual
async def test_a_fleet_that_is_short_of_requests_is_spared_them():
    with World(bucket=VirtualBucket(0, profile="s3")) as world:
        a = await world.start("a")
        await checkout_of(a.db).commit(Request(Writes([POLLING_KEY], [encode(Polling(None, 670, 2000, 800, 1))])))
        assert HeadBytes(world.bucket.read("head")).header.pace_ms
        for key, value in values(20, 60_000).items():
            await a.db.put(key, value)
        assert not attachments(world)


@virtual
async def test_those_in_line_on_a_slow_link_wait_for_as_long_as_rounds_get_through():
    with World() as world:
        a, records = await world.start("a", timeout=10), values(250, 60_000)
        put, traffic = a.bucket.put, a.bucket.traffic

        async def slow(key, body, **options):
            for _ in range(len(body) // 200_000):
                await asyncio.sleep(1)
                traffic.moved_bytes += 200_000
            traffic.ended += len(body) >= 200_000
            return await put(key, body, **options)

        a.bucket.put, began = slow, true_time()
        await asyncio.gather(*(a.spawn(a.db.put(key, value)) for key, value in records.items()))
        assert true_time() - began > 6 * 10


@virtual
async def test_a_commit_of_huge_values_is_read_a_value_at_a_time(monkeypatch):
    with World() as world:
        a, b, records = await world.start("a", follow=False), await world.start("b", follow=False), values(6, 3_000_000)
        await a.db.commit(put=records)
        await b.db.sync()
        opened, page = [], Pages.page
        monkeypatch.setattr(Pages, "page", lambda pages, number: opened.append(number) or page(pages, number))
        assert [(await b.db.get(key)).value for key in ("k", "k2.5", "k3", "k9")] == [None, None, records["k3"], None]
        assert opened == [3]
