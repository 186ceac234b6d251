"""Saved writes outlive `head`, even on a server that accepts two swaps of one version."""

import asyncio
import itertools
from contextlib import suppress
from random import Random
from unittest.mock import AsyncMock

import pytest
from support.upkeep import (
    ON_REQUEST,
    Scribbler,
    fill,
    head_of,
    joined_records,
    records,
    recover,
    spares_in,
    standing_still,
)

from bucketlog import Diverged, Error, OutcomeUnknown, Unavailable
from bucketlog.bucket.interface import Hint, Unknown
from bucketlog.protocol.encoding import Kind, unwrap_first
from bucketlog.protocol.frames import decode_frames
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

either_server = pytest.mark.parametrize("world", ["S3", "MinIO"], indirect=True)
on_s3 = pytest.mark.parametrize("world", ["S3"], indirect=True)


@pytest.fixture
def world(request):
    kind = getattr(request, "param", "MinIO")
    with World() as world:
        world.bucket.is_like_minio = kind == "MinIO"
        yield world


async def start(world, names):
    return [await world.start(name, follow=False, timeout=10) for name in names]


@either_server
@pytest.mark.parametrize("ending", ["closes", "stays open"])
@virtual
async def test_saved_writes_outlive_head_and_their_checkout(world, ending):
    a, b = await start(world, "ab")
    await a.run(fill(a.db, 50))
    await (a.run(a.db.close()) if ending == "closes" else asyncio.sleep(0.1))
    world.bucket.delete("head")
    await recover(b)
    assert len(await joined_records(world)) == 50


@pytest.mark.parametrize("world", ["S3", "MinIO"], indirect=True)
@virtual
async def test_no_write_is_reported_before_its_round_has_a_spare(world):
    a, b = await start(world, "ab")
    world.bucket.inject("internal", "PUT", "lineages/")
    for node in a, b:
        with pytest.raises((OutcomeUnknown, Unavailable)):
            await node.run(node.db.put(node.name, 1))
    assert head_of(world).position.round == 1  # nor is it built on
    world.bucket.heal()
    await b.run(b.db.put("later", 1))


@pytest.mark.parametrize("world", ["S3", "MinIO"], indirect=True)
@virtual
async def test_a_write_waits_for_its_spare_for_as_long_as_its_own_timeout(world):
    a = await world.start("a", follow=False, timeout=10)
    world.bucket.inject("internal", "PUT", "lineages/")
    first = a.spawn(a.db.put("first", 1))
    await asyncio.sleep(8)
    second = a.spawn(a.db.put("second", 2))
    await asyncio.sleep(4)
    world.bucket.heal()
    await asyncio.gather(first, return_exceptions=True)
    assert (await second).commit == 2


@virtual
async def test_a_posted_write_is_not_reported_on_the_word_of_head_alone(world):
    a, b, c = await world.start("a"), await world.start("b"), await world.start("c", follow=False)
    busy = [Scribbler(node, node.name) for node in (a, b)]
    await asyncio.sleep(5)
    for scribbler in busy:
        await scribbler.stop()
    assert head_of(world).combining.combiner
    combiner, poster = (a, b) if a.db._checkout.health.swapped_round == head_of(world).position.round else (b, a)
    world.bucket.inject("hang", "PUT", "lineages/", client=combiner.name)
    await poster.run(poster.db.put("posted", 1))
    assert combiner.db._checkout.health.swapped_round < head_of(world).position.round
    world.bucket.delete("head")
    await recover(c)
    assert "posted" in await joined_records(world)


@pytest.mark.parametrize("first", ["put", "rewind"])
@virtual
async def test_a_stale_swap_does_not_bring_back_a_deleted_head(world, first, monkeypatch):
    monkeypatch.setattr("bucketlog.replica.new_lineages.DOUBT_S", 0)  # or the held swap would time out meanwhile
    a, b = await start(world, "ab")
    await a.run(fill(a.db, 2))
    swapping = world.bucket.inject("hold", "PUT", "head", client="b", count=1)
    stale = b.spawn(b.db.put("stale", 1))
    await swapping.reached()
    if first == "rewind":
        await a.run(a.db.rewind(1))
    await a.run(fill(a.db, 5, prefix="later"))
    saved = await records(a.db)
    world.bucket.delete("head")
    swapping.release()
    with pytest.raises(OutcomeUnknown, match="bucketlog recover"):
        await stale
    with pytest.raises(Unavailable, match="needs `bucketlog recover`"):
        await joined_records(world)
    with pytest.raises(Unavailable, match="needs `bucketlog recover`"):
        await a.run(a.db.sync())
    await recover(b)
    assert await joined_records(world) == saved


@virtual
async def test_a_stale_swap_is_not_reported_once_the_whole_store_is_deleted(world):
    [a] = await start(world, "a")
    await a.run(fill(a.db, 2))
    await a.run(a.db.snapshot())
    swapping = world.bucket.inject("hold", "PUT", "head", count=1)
    stale = a.spawn(a.db.put("stale", 1))
    await swapping.reached()
    world.bucket.objects.clear()
    swapping.release()
    with pytest.raises(OutcomeUnknown, match="have been deleted"):
        await stale


@virtual
async def test_no_posted_write_is_reported_once_the_whole_store_is_deleted(world):
    async def write(node):
        for n in itertools.count():
            is_after = bool(wiped)
            with suppress(Error):
                await node.db.put(key := f"{node.name}/{n}", n)
                (saved_after if is_after else saved).append(key)

    nodes, wiped, saved, saved_after = [await world.start(name, timeout=5) for name in "abcd"], [], [], []
    await nodes[0].run(fill(nodes[0].db, 2))
    await nodes[0].run(nodes[0].db.snapshot())
    writers = [node.spawn(write(node)) for node in nodes]
    await asyncio.sleep(2)
    assert head_of(world).combining.combiner
    swapping = world.bucket.inject("hold", "PUT", "head", count=1)
    await swapping.reached()
    world.bucket.objects.clear()
    wiped.append(True)
    swapping.release()
    await asyncio.sleep(15)
    for writer in writers:
        writer.cancel()
    assert saved_after == []
    await recover(nodes[0])
    assert set(await joined_records(world)) >= set(saved)


@virtual
async def test_a_store_that_has_lost_only_its_anchor_takes_writes(world):
    [a] = await start(world, "a")
    await a.run(a.db.put("k", 1))
    await a.run(a.db.snapshot())
    world.bucket.delete("lineages/anchor")
    assert (await a.run(a.db.put("k", 2))).commit == 2


@virtual
async def test_a_swap_that_the_server_applies_over_later_ones_loses_no_saved_write(world):
    """As MinIO did on a stalled disk, when the swap's process had gone."""
    a, b, c, d = await start(world, "abcd")
    before = dict(world.bucket.objects)
    world.bucket.inject("hang_reply", "PUT", "head", client="a")
    a.spawn(a.db.put("stalled", 1))
    await asyncio.sleep(0.2)
    a.crash()
    stalled, world.bucket.objects["head"] = world.bucket.read("head"), before["head"]
    await b.run(fill(b.db, 5))
    saved = await records(b.db)
    world.bucket.write("head", stalled)
    with pytest.raises(Unavailable, match="two writes of round 1"):
        await c.run(c.db.put("built on it", 1))
    with pytest.raises(Diverged):  # nothing shows that the stalled write was never reported
        await recover(d)
    await recover(d, discard=True)
    assert await joined_records(world) == saved


@pytest.mark.parametrize("fault", ["corrupt_body", "html_200", "missing", "denied", "short_body", "internal", "rot"])
@virtual
async def test_a_bad_read_of_a_spare_condemns_nothing(world, fault):
    a, b = await start(world, "ab")
    await a.run(a.db.put("k", 1))
    [key] = spares_in(world.bucket)
    if fault == "rot":
        world.bucket.write(key, bytes(100))
    else:
        world.bucket.inject(fault, "GET", key, count=None if fault == "internal" else 3)
    assert (await b.run(b.db.put("k", 2))).commit == 2


@virtual
async def test_contending_writers_under_faults_find_no_rival(world):
    async def write(db, name):
        for n in range(40):
            with suppress(Error):
                saved.append((await db.put(f"{name}/{n}", n)).commit)

    nodes, saved = await start(world, "abcde"), []
    for kind in "lost_reply", "resent", "conflict", "missing", "internal", "late_write":
        world.bucket.inject(kind, "PUT,GET", probability=0.02, seconds=1)
    await asyncio.gather(*(node.spawn(write(node.db, node.name)) for node in nodes))
    world.bucket.heal()
    assert len(set(saved)) == len(await joined_records(world)) == 200


@either_server
@virtual
async def test_an_erasure_leaves_no_value_in_a_spare(world):
    world.tuning = ON_REQUEST
    a, b = await start(world, "ab")
    await a.run(a.db.put("secret", 1))
    deleted = await b.run(b.db.delete("secret"))
    await a.run(a.db.snapshot())
    await a.run(a.db.gc(keep_history=0))
    await asyncio.sleep(5)
    history_round = head_of(world).index.history_round
    assert history_round >= deleted.commit
    for key in spares_in(world.bucket):
        assert decode_frames(unwrap_first(Kind.SEGMENT, world.bucket.read(key)).payload)[0].round > history_round


@either_server
@pytest.mark.parametrize("keep_history", [0, 2])
@virtual
async def test_a_collection_leaves_a_spare_of_each_unsealed_round(world, keep_history):
    a, b = await start(world, "ab")
    await a.run(a.db.put("before", 1))
    await a.run(a.db.snapshot())
    await a.run(fill(a.db, 5))
    await asyncio.sleep(10)
    await a.run(a.db.gc(keep_history=keep_history))
    await a.run(fill(a.db, 5, prefix="after"))
    await a.run(a.db.close())
    world.bucket.delete("head")
    await recover(b)
    assert len(await joined_records(world)) == 11


@either_server
@virtual
async def test_a_spare_that_comes_after_an_erasure_is_taken_back(world):
    a, b = await world.start("a", follow=False, timeout=60), await world.start("b", follow=False)
    cut_off = world.bucket.inject("internal", "PUT", "lineages/", client="a")
    writing = a.spawn(a.db.put("secret", 1))
    await cut_off.reached()
    a.machine.freeze()
    await b.run(b.db.delete("secret"))
    await b.run(b.db.snapshot())
    await b.run(b.db.gc(keep_history=0))
    world.bucket.heal()
    a.machine.thaw()
    await asyncio.gather(writing, asyncio.sleep(30), return_exceptions=True)
    spares = [
        decode_frames(unwrap_first(Kind.SEGMENT, world.bucket.read(key)).payload) for key in spares_in(world.bucket)
    ]
    assert min(frames[0].round for frames in spares) > head_of(world).index.history_round


@on_s3
@pytest.mark.parametrize("is_deletion_slow", [False, True])
@virtual
async def test_a_command_that_stores_anothers_spare_after_an_erasure_takes_it_back_before_it_ends(
    world, is_deletion_slow
):
    a, b, late = [await world.start(name, follow=False, timeout=60) for name in ("a", "b", "late")]
    cut_off = world.bucket.inject("internal", "PUT", "lineages/", client="a")
    a.spawn(a.db.put("secret", 1))
    await cut_off.reached()
    a.crash()
    upload = world.bucket.inject("hold", "PUT", "lineages/", client="late", count=1)
    writing = late.spawn(late.db.put("other", 1))
    await upload.reached()
    [spare] = [sent.key for sent in world.bucket.requests if sent.client == "late" and sent.fault]
    with standing_still(late):
        await b.run(b.db.delete("secret"))
        await b.run(b.db.snapshot())
        await b.run(b.db.gc(keep_history=0))
        assert spare not in world.bucket.objects
    if is_deletion_slow:
        world.bucket.inject("internal", "DELETE", client="late", count=4)
    upload.release()
    await writing
    late.crash()
    assert spare not in world.bucket.objects
    assert list(await joined_records(world)) == ["other"]


@virtual
async def test_a_round_that_an_older_release_reported_is_not_lost_unasked_with_its_head(world):
    a, b, c = await start(world, "abc")
    await a.run(a.db.put("first", 1))
    earlier = world.bucket.read("head")
    await a.run(fill(a.db, 3))
    world.bucket.write("head", earlier)
    b.db._checkout._log.confirmer._confirm = AsyncMock()  # so it asks no spare, as 0.2.0 does not
    await b.run(b.db.put("saved", 1))
    with pytest.raises(Unavailable, match="two writes"):
        await c.run(c.db.put("k", 1))
    with pytest.raises(Diverged):
        await recover(a)


@pytest.mark.parametrize("world", ["S3", "MinIO"], indirect=True)
@virtual
async def test_an_outcome_is_not_called_saved_before_its_round_has_a_spare(world):
    a, b = await start(world, "ab")
    world.bucket.inject("internal", "PUT", "lineages/")
    with pytest.raises(OutcomeUnknown) as unknown:
        await a.run(a.db.put("k", 1))
    a.crash()
    world.bucket.heal()
    assert (await b.run(b.db.outcome(unknown.value.id))).saved
    assert spares_in(world.bucket)


@virtual
async def test_a_spare_that_takes_longer_than_a_small_request_gets_through(world):
    a = await world.start("a", follow=False)
    put = a.bucket.put

    async def slowly(key, body, *, timeout_s, **options):
        takes_s = len(body) / 4000 * key.startswith("lineages/")
        await asyncio.sleep(min(takes_s, timeout_s))
        timed_out = Unknown(Hint.FAILED, "timed out", is_timeout=True)
        return timed_out if takes_s > timeout_s else await put(key, body, timeout_s=timeout_s, **options)

    a.bucket.put = slowly
    assert (await a.run(a.db.put("k", Random(0).randbytes(15_000).hex()))).commit == 1


@pytest.mark.parametrize("outage_s", range(30, 62, 4))
@virtual
async def test_a_spare_that_an_outage_swallowed_holds_up_no_write_for_long(world, outage_s):
    a = await world.start("a", timeout=300)
    swapping = world.bucket.inject("hold_reply", "PUT", "head", count=1)
    first = a.spawn(a.db.put("k", Random(0).randbytes(25_000).hex()))
    await swapping.reached()
    world.bucket.inject("hang")
    swapping.release()
    await asyncio.sleep(outage_s)
    world.bucket.heal()
    async with asyncio.timeout(10):
        await asyncio.gather(first, a.spawn(a.db.put("small", 1)))


@virtual
async def test_a_spare_that_is_slow_to_read_stops_no_write(world):
    a, b = [await world.start(name, follow=False, timeout=60) for name in "ab"]
    await a.run(a.db.put("first", 1))
    world.bucket.inject("latency", "GET", "lineages/", seconds=3)
    assert (await b.run(b.db.put("second", 2))).commit == 2


@on_s3
@pytest.mark.parametrize("ending", ["closes", "stays open"])
@virtual
async def test_on_s3_a_round_that_a_poll_shows_before_its_swap_times_out_has_a_spare(world, ending):
    a, b = await start(world, "ab")
    swapping = world.bucket.inject("hang_reply", "PUT", "head", count=1)
    writing = a.spawn(a.db.put("saved", 1))
    await swapping.reached()
    await a.run(a.db.sync())
    assert not writing.done()
    await writing
    await (a.run(a.db.close()) if ending == "closes" else asyncio.sleep(20))
    world.bucket.delete("head")
    await recover(b)
    assert list(await joined_records(world)) == ["saved"]
