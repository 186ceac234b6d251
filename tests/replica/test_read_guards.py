"""Each guard of a poll, met in a state where it alone stands between a reader and a wrong answer or a flood."""

import asyncio
from random import Random

import pytest

from bucketlog import Diverged, Unavailable
from bucketlog.api.database import checkout_of
from bucketlog.bucket.interface import NotModified
from bucketlog.protocol import names
from bucketlog.protocol.places import Forward, Handover, closed_head
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def writer_and_reader(world, **options):
    writer, reader = await world.start("writer", follow=False), await world.start("reader", follow=False, **options)
    await writer.db.put("k", 1)
    await checkout_of(reader.db).head()
    return writer, reader


async def held_poll(world, node):
    """The bucket has answered it, and the reply waits."""
    reply = world.bucket.inject("hold_reply", "GET", names.HEAD, client=node.name, count=1)
    polling = node.spawn(checkout_of(node.db).poller.poll())
    await asyncio.sleep(0.05)
    assert reply.held
    return reply, polling


# A 304


@virtual
async def test_a_304_that_was_not_asked_for_confirms_nothing():
    with World() as world:
        writer, _ = await writer_and_reader(world)
        await writer.db.put("k", 2)
        reader = await world.start("reader", follow=False, max_staleness=0, timeout=3)

        async def get(key, **options):
            await asyncio.sleep(0.01)
            return NotModified()

        reader.bucket.get = get
        with pytest.raises(Unavailable):
            await reader.db.get("k")


@pytest.mark.parametrize("is_new", [False, True])
@virtual
async def test_a_process_learns_of_a_head_that_another_has_brought_its_copy_to(is_new):
    with World() as world:
        writer, reader = await writer_and_reader(world)
        other = await world.start("reader", follow=False)
        if not is_new:
            await other.db.sync()
        saved = await writer.db.put("k", 2)
        await reader.db.sync()
        await other.db.sync()
        assert checkout_of(other.db).health.header.position.commit == saved.commit


@pytest.mark.parametrize("call", ["sync", "head"])
@virtual
async def test_a_current_copy_downloads_nothing_unless_it_is_damaged(call):
    with World() as world:
        _, reader = await writer_and_reader(world)
        checkout = checkout_of(reader.db)
        downloaded = world.bucket.bytes["GET"]
        await getattr(checkout, call)()
        assert world.bucket.bytes["GET"] == downloaded
        checkout._replica.note_damage()
        await asyncio.wait_for(getattr(checkout, call)(), 5)
        assert not checkout.health.is_damaged


# Polls that overlap


@virtual
async def test_a_reply_to_an_earlier_poll_makes_no_read_current():
    with World() as world:
        writer, reader = await writer_and_reader(world, max_staleness=0)
        early, _ = await held_poll(world, reader)
        await writer.db.put("k", 2)
        late = world.bucket.inject("hold", "GET", names.HEAD, client="reader", count=1)
        reading = reader.spawn(reader.db.get("k"))
        await late.reached()
        early.release()
        await asyncio.sleep(0.1)
        assert not reading.done()
        late.release()
        assert (await reading).value == 2


@pytest.mark.parametrize("meanwhile", ["put", "rewind", "own put"])
@virtual
async def test_a_reply_that_a_later_one_has_passed_changes_nothing(meanwhile, monkeypatch):
    monkeypatch.setattr("bucketlog.replica.new_lineages.DOUBT_S", 0)  # or the held poll would time out meanwhile
    with World() as world:
        writer, reader = await writer_and_reader(world, max_staleness=None)
        await writer.db.put("k", 2)
        early, polling = await held_poll(world, reader)
        node = reader if meanwhile == "own put" else writer
        saved = await (node.db.rewind(1) if meanwhile == "rewind" else node.db.put("k", 3))
        await reader.db.sync()
        checkout = checkout_of(reader.db)
        before = checkout.health.header, checkout.health.etag, checkout.local.status()
        assert not polling.done()
        early.release()
        assert await polling
        assert (checkout.health.header, checkout.health.etag, checkout.local.status()) == before
        assert reader.db.position.commit == saved.commit


# What polls cost


@virtual
async def test_a_poll_that_fails_does_not_go_on_to_ask_for_all_of_head():
    with World() as world:
        _, reader = await writer_and_reader(world)
        throttle = world.bucket.inject("slow_down")
        assert not await checkout_of(reader.db).poller.poll()
        assert throttle.fired == 1


@virtual
async def test_a_follower_at_a_slow_pace_keeps_up_with_a_burst_for_little_more_than_its_bytes():
    with World(tuning=Tuning(upkeep_crowd=5), bucket=VirtualBucket(0, profile="s3")) as world:
        writers = [await world.start(f"m{n}", follow=False) for n in range(12)]
        follower, random, shown, sizes = await world.start("follower", poll_interval=4), Random(0), [], []
        get = follower.bucket.get

        async def counting(key, **options):
            reply = await get(key, **options)
            sizes.append(len(getattr(reply, "body", b"")))
            return reply

        async def write(node):
            while True:
                await node.db.put(node.name, random.randbytes(1000).hex())

        follower.bucket.get = counting
        for node in writers:
            node.spawn(write(node))
        for _ in range(36):
            await asyncio.sleep(1)
            shown.append(follower.db.position.commit)
        assert 8 <= len(set(shown)) <= 11
        assert (await follower.db.sync()).commit >= shown[-1] > 1000
        assert sum(sizes) < 1.6 * checkout_of(follower.db).position.log_bytes


# A bucket that is not what it was


@virtual
async def test_a_bucket_behind_a_round_that_could_not_be_applied_here_has_diverged():
    with World() as world:
        _, reader = await writer_and_reader(world)
        before = dict(world.bucket.objects)
        reply = world.bucket.inject("hold_reply", "PUT", names.HEAD, count=1)
        writing = reader.spawn(reader.db.put("k", 2))
        await reply.reached()
        await asyncio.sleep(0.05)
        reader.machine.set_free_bytes(0)
        reply.release()
        assert (await writing).commit > reader.db.position.commit
        reader.machine.set_free_bytes(None)
        world.bucket.objects = before
        with pytest.raises(Diverged):
            await reader.db.sync()


@virtual
async def test_a_damaged_copy_is_not_repaired_from_another_history():
    with World() as world:
        _, reader = await writer_and_reader(world)
        before = dict(world.bucket.objects)
        lost = await reader.db.put("k", "only here")
        await reader.db.close()
        world.bucket.objects = before
        other = await world.start("other")
        for number in range(3):
            await other.db.put("k", number)
        reader = await world.start("reader", follow=False)
        checkout_of(reader.db)._replica.note_damage()
        with pytest.raises(Diverged):
            await reader.db.sync()
        assert checkout_of(reader.db).position.commit == lost.commit


@virtual
async def test_another_stores_forwarding_address_is_not_followed():
    with World() as world:
        _, reader = await writer_and_reader(world, timeout=3)
        world.bucket.write(names.HEAD, closed_head(b"o" * 16, Forward("s3://virtual/other", None, 0), Handover()))
        with pytest.raises(Diverged, match="forwarding address"):
            await reader.db.sync()


@virtual
async def test_the_rounds_that_a_process_remembers_have_no_gap_and_no_repeat():
    with World() as world:
        writer, reader = await writer_and_reader(world)
        other, checkout = await world.start("reader", follow=False), checkout_of(reader.db)
        for is_applied_by_another in False, True, False, False:
            await writer.db.put("k", 2)
            await (other if is_applied_by_another else reader).db.sync()
        await reader.db.put("k", 3)
        last = checkout.position.round
        for after in range(last):
            assert [f.round async for frames in checkout.rounds(after, last) for f in frames] == [
                *range(after + 1, last + 1)
            ]
