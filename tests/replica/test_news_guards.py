"""What a process may take from its machine's news, what the news may hold, and whom it wakes."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from bucketlog.api.database import checkout_of
from bucketlog.errors import Corrupt
from bucketlog.protocol.documents import build_request
from bucketlog.protocol.proposals import Request
from bucketlog.protocol.records import SYSTEM, Writes
from bucketlog.replica.bulletin import Bulletin, Interest
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def two_neighbours(world):
    """Neither polls unless it is told to."""
    world.machine("b").beside(world.machine("a"))
    nodes = [await world.start(name, follow=False) for name in "ab"]
    for node in nodes:
        await node.db.sync()
    return [checkout_of(node.db) for node in nodes]


def news_at(checkout):
    return checkout._replica.bulletin.news()


def whole_file_at(checkout):
    news = news_at(checkout)
    return os.pread(news.file.number, os.fstat(news.file.number).st_size, 0)


def put(checkout, value):
    return checkout.commit(build_request({"k": value}))


@virtual
async def test_news_of_another_history_of_the_same_length_does_not_continue_a_copy():
    with World() as world:
        a, _ = await two_neighbours(world)
        await put(a, 1)
        assert news_at(a).frames_after(a.position) == []
        with pytest.raises(Corrupt):
            news_at(a).frames_after(replace(a.position, chain=bytes(16)))


@pytest.mark.parametrize("sent_in_s", [-Tuning().idle_poll_s - 1, 1])
@virtual
async def test_news_that_is_old_or_from_the_future_is_no_news(sent_in_s):
    with World() as world:
        a, b = await two_neighbours(world)
        await put(a, 1)
        news = news_at(b)
        await asyncio.sleep(3)
        confirmation = replace(news.confirmation(), sent_at=a.env.now() + sent_in_s)
        a._replica.bulletin.post(news.header, [], confirmation)
        assert news_at(b) is None


@virtual
async def test_a_late_reply_does_not_replace_newer_news():
    with World() as world:
        a, b = await two_neighbours(world)
        older = news_at(a)
        await put(a, 1)
        b._replica.bulletin.post(older.header, [], older.confirmation())
        assert news_at(a).header.position == a.position


@virtual
async def test_news_keeps_earlier_rounds_for_a_neighbour_that_has_not_looked():
    with World() as world:
        a, b = await two_neighbours(world)
        for number in range(50):  # more than a process remembers
            await put(a, number)
            await a.sync()
        requests = world.bucket.count()
        await b._replica.take_news()
        assert b.position == a.position and world.bucket.count() == requests


@virtual
async def test_news_forgets_the_rounds_that_were_collected():
    with World() as world:
        a, _ = await two_neighbours(world)
        for number in range(10):  # or the later rounds would happen to overwrite it
            await put(a, number)
        await put(a, "to be erased")
        [frame] = a.local.frames_after(a.position.round - 1)
        await put(a, "kept")
        assert frame.data in whole_file_at(a)
        db = (await world.start("elsewhere")).db
        await db.snapshot()
        await db.gc(keep_history=0)
        await a.sync()
        assert a.health.header.history_round >= frame.round and frame.data not in whole_file_at(a)


@virtual
async def test_a_damaged_copy_takes_no_news():
    with World() as world:
        a, b = await two_neighbours(world)
        await put(a, 1)
        b._replica.note_damage()
        await b._replica.take_news()
        assert b.position.commit == 0


@virtual
async def test_news_from_the_place_that_a_process_has_left_is_no_news():
    with World() as world:
        a, b = await two_neighbours(world)
        await b.rebuilder.relocate(b.bucket.at("s3://virtual/elsewhere"))
        await put(a, 1)
        await b._replica.take_news()
        assert b.position.commit == 0


@virtual
async def test_a_reply_from_the_place_that_a_process_has_left_is_not_told_to_the_new_ones_readers():
    with World() as world:
        await two_neighbours(world)
        b = checkout_of((await world.start("b", follow=False)).db)  # which has yet to hear from either
        reply = world.bucket.inject("hold_reply", "GET", "head", count=1)
        polling = asyncio.create_task(b.poller.poll())
        await asyncio.sleep(0.05)
        await b.rebuilder.relocate(b.bucket.at("s3://virtual/elsewhere"))
        reply.release()
        assert await polling
        assert Bulletin.of(b.client, b._local.files.shared, b.folder, b.store_id, b"other").news() is None


@pytest.mark.parametrize(
    ("change", "woken"),
    [("a record", {Interest.ALL}), ("a job", {Interest.ALL, Interest.SYSTEM}), ("its own", set(Interest)), ("", set())],
)
@pytest.mark.parametrize("interest", [Interest.ALL, Interest.SYSTEM, Interest.VERDICTS])
@virtual
async def test_a_neighbour_is_woken_only_for_what_concerns_it(interest, change, woken):
    with World() as world:
        a, b = await two_neighbours(world)
        writer, wakings = checkout_of((await world.start("writer", follow=False)).db), []
        await put(a, 0)
        await asyncio.sleep(1)
        if change == "its own":
            writer._replica.tag = b._replica.tag
        if change:
            await writer.commit(Request(Writes([b"k" if change == "a record" else SYSTEM + b"k"], [b"1"])))
        b._replica.bulletin.listen(interest, lambda: wakings.append(1))
        await a.sync()
        await asyncio.sleep(0.01)
        assert bool(wakings) == (interest in woken)
