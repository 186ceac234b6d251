"""How a crowd begins and ends, and what its combiner is spared. Time here is virtual."""

import asyncio
import gc
from contextlib import suppress

import pytest
from msgspec.structs import replace
from support.crowds import (
    front,
    leave_posts,
    note_heads,
    note_trips,
    one_machines_crowd,
    s3_world,
    start_writers,
    the_combiner,
    total,
)
from support.listening import start_listening
from support.upkeep import spares_in

from bucketlog.api.database import checkout_of
from bucketlog.errors import Corrupt
from bucketlog.protocol import names
from bucketlog.protocol.encoding import Kind, unwrap
from bucketlog.protocol.head import HeadBytes
from bucketlog.protocol.segments import decode_outline
from bucketlog.stored_log.end_marks import rounds_in
from bucketlog.tuning import Tuning
from bucketlog.writer.inbox import listener
from bucketlog.writer.policy import timing
from bucketlog.writer.policy.vocabulary import InboxMode
from bucketlog_lab.simulation import true_time, virtual


@virtual
async def test_a_large_crowd_is_announced_before_it_is_judged():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 3, 60)
        await the_combiner(nodes)
        heads = note_heads(world)
        leave_posts(world, 300)
        await asyncio.gather(*writing)
        at = next(at for at, header in enumerate(heads) if header.combining.crowd >= 100)
        assert heads[at].position.commit - heads[at - 1].position.commit <= 2
        assert front(world).position.commit == 180 + 300


@virtual
async def test_a_new_combiner_listens_while_it_stores_its_spare():
    with s3_world() as world:

        def hold_the_spare(key, body):
            if key == names.HEAD and HeadBytes(body).header.combining.combiner and not world.bucket.faults:
                world.bucket.inject("hold", "PUT", names.LINEAGES)

        world.bucket.on_write = hold_the_spare
        await start_writers(world, 3, 10)
        while not world.bucket.faults:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.25)
        held = next(sent for sent in world.bucket.requests if sent.fault == "hold")
        since = [sent for sent in world.bucket.requests if sent.client == held.client and sent.time >= held.time]
        assert sum(sent.key == names.BELL for sent in since) > 3


@virtual
async def test_a_machines_writers_do_not_race_one_another():
    with s3_world() as world:
        nodes = await one_machines_crowd(world)
        await asyncio.sleep(12)  # until each has counted its neighbours
        heads, swaps = note_heads(world), world.bucket.count("PUT", names.HEAD)
        await asyncio.gather(*(node.spawn(node.db.put(node.name, 1)) for node in nodes))
        assert world.bucket.count("PUT", names.HEAD) - swaps <= len(heads) + 2


@pytest.mark.parametrize("seed", range(20))
@virtual
async def test_a_neighbour_that_is_stopped_in_a_race_keeps_nobody_waiting(seed):
    with s3_world(seed=seed) as world:
        stopped, other = await one_machines_crowd(world, 2)
        await asyncio.sleep(12)
        held = world.bucket.inject("hold", "PUT", names.HEAD, count=1)
        stopped.spawn(stopped.db.put("a", 1))
        while not any(sent.fault for sent in world.bucket.requests):
            await asyncio.sleep(0.005)
        stopped.pause()
        began_at, trips = true_time(), note_trips(world, other)
        await asyncio.wait_for(other.spawn(other.db.put("b", 1)), 1)
        [swap] = [trip for trip in trips if trip.is_of("PUT", names.HEAD)]
        reads = [trip for trip in trips if trip.is_of("GET", names.HEAD) and trip.sent_at < swap.sent_at]
        spare_s = max(trip.took_s for trip in trips if trip.key.startswith(names.LINEAGES))
        # Besides a read, the swap and its spare: the neighbour's 0.3 s, and the longest pause after one lost race.
        assert true_time() - began_at - reads[-1].took_s - swap.took_s - spare_s < 0.3 + 0.105
        assert all(read.sent_at < began_at + 0.3 for read in reads[:-1])
        stopped.resume()
        world.bucket.heal(held)


@virtual
async def test_a_glance_that_does_not_reach_the_end_shows_a_crowd():
    with s3_world() as world:
        checkout = checkout_of((await world.start("a")).db)
        leave_posts(world, 150)
        glancing = start_listening(checkout, front(world).position, InboxMode.LIST_ONCE)
        await asyncio.sleep(1)
        assert glancing.heard(checkout.env.now(), 0).crowd > 150
        assert world.bucket.count("GET", names.inbox_shard(0)) == 0


@virtual
async def test_a_combiner_fetches_no_more_than_it_can_soon_decide():
    with s3_world() as world:
        checkout = checkout_of((await world.start("a")).db)
        leave_posts(world, 900, each=10)
        serving = start_listening(checkout, front(world).position)
        await asyncio.sleep(3)
        assert listener._FULL_ROOM <= len(serving.room) <= listener._FULL_ROOM + 10 * listener._MOST_FETCHES
        assert serving.heard(checkout.env.now(), 0).crowd == 900  # though none has been heard from lately


@virtual
async def test_a_backlog_beyond_that_is_all_decided():
    with s3_world() as world:
        nodes, writing = await start_writers(world, 3, 60)
        await the_combiner(nodes)
        leave_posts(world, 900, each=10)
        await asyncio.gather(*writing)
        assert front(world).position.commit == 180 + 9000


@virtual
async def test_a_new_combiner_does_not_list_an_earlier_crowds_posts():
    with s3_world() as world:
        await asyncio.gather(*(await start_writers(world, 12, 5))[1])
        await asyncio.sleep(30)
        last_round, listed, list_page = front(world).position.round, [], listener._Shard.next_start
        listener._Shard.next_start = lambda *args: listed.append(after := list_page(*args)) or after
        try:
            await asyncio.gather(*(await start_writers(world, 12, 5))[1])
        finally:
            listener._Shard.next_start = list_page
        assert min(listed) >= names.inbox_round(0, last_round) and last_round > 4


@virtual
async def test_a_crowd_that_exits_leaves_head_small(monkeypatch):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    with s3_world(Tuning(inline_min_bytes=200, seal_bytes=400)) as world:
        nodes, writing = await start_writers(world, 12, 30)
        await asyncio.gather(*writing)
        assert front(world).frames_bytes > 3000
        await asyncio.gather(*(node.run(node.db.close()) for node in nodes))
        assert not front(world).combining.combiner and front(world).frames_bytes < 1500
        assert await total(world) == 360


def has_only_stamps(world, key):
    store_id = front(world).position.store_id
    frames = rounds_in(store_id, world.bucket.read(key.removesuffix(".outline")))
    return len(unwrap(Kind.OUTLINE, store_id, world.bucket.read(key))) == 1 + 8 * len(frames)


def is_outlined(world, segment):
    with suppress(Corrupt):
        data = world.bucket.read(names.outline_of(segment.key)) or b""
        return bool(decode_outline(segment, front(world).position.store_id, data))
    return False


@virtual
async def test_a_crowds_merges_are_outlined_later(monkeypatch):
    tuning = Tuning(seal_bytes=100, merge_least_bytes=4000, merge_most_bytes=40_000, outlined_bytes=0)
    with s3_world(replace(tuning, upkeep_crowd=4, snapshot_least_bytes=1 << 30)) as world:
        nodes, writing = await start_writers(world, 12, 150)
        await asyncio.wait(writing, return_when=asyncio.FIRST_COMPLETED)
        index = HeadBytes(world.bucket.read(names.HEAD)).whole().index
        uploaded = {key for key in world.bucket.objects if "/segments/" in key} - set(spares_in(world.bucket))
        assert len(index.segments) < len(uploaded) / 2
        assert all(has_only_stamps(world, key) for key in world.bucket.objects if key.endswith(".outline"))
        await asyncio.gather(*writing)
        for n in range(40):
            await nodes[0].run(nodes[0].db.put("later", n))
            await asyncio.sleep(2)
        segments = HeadBytes(world.bucket.read(names.HEAD)).whole().index.segments
        crowds = [segment for segment in segments if segment.first_round <= index.sealed_through]
        bare = [segment for segment in crowds if not is_outlined(world, segment)]
        assert len(bare) <= 1 < len(crowds)  # one may not fit into its neighbour
        assert sum(segment.size for segment in bare) <= tuning.merge_most_bytes / 4


async def starve(node, seconds):
    for _ in range(round(seconds / 0.2)):
        node.pause()
        await asyncio.sleep(0.18)
        node.resume()
        await asyncio.sleep(0.02)


@pytest.mark.parametrize("seed", [0, 7, 14])
@virtual
async def test_a_starved_combiner_gives_way(monkeypatch, seed):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    with s3_world(seed=seed) as world:
        nodes, writing = await start_writers(world, 12, 60)
        await asyncio.sleep(2)
        heads, combiner = note_heads(world), await the_combiner(nodes)
        await starve(combiner, 2)
        assert any(header.combining.crowd and not header.combining.combiner for header in heads)  # it resigned
        assert await the_combiner(nodes) is not combiner
        await asyncio.gather(*writing)
        assert await total(world) == 720


@pytest.mark.parametrize("seed", range(2))
@virtual
async def test_a_starved_combiner_stays_if_its_writers_are_short_of_cores_too(monkeypatch, seed):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    with s3_world(Tuning(burst_crowd=4), seed) as world:
        for number in range(12):
            world.machine(f"m{number}").with_cache()
        nodes, writing = await start_writers(world, 12, 30)
        for node in nodes:
            checkout_of(node.db).env.core_wait_s = 0.002
        await asyncio.sleep(2)
        heads = note_heads(world)
        await starve(await the_combiner(nodes), 2)
        assert heads and all(header.combining.combiner for header in heads)
        await asyncio.gather(*writing)
        assert await total(world) == 360


@virtual
async def test_the_collector_is_left_as_it_was(monkeypatch):
    monkeypatch.setattr(timing, "_RINGING_CROWD", 4)
    usual = gc.get_threshold()
    with s3_world() as world:
        _, writing = await start_writers(world, 12, 30)
        await asyncio.sleep(2)
        assert gc.get_threshold()[0] > usual[0]
        await asyncio.gather(*writing)
        await asyncio.sleep(3)
        assert gc.get_threshold() == usual
