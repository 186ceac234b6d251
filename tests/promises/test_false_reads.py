"""Repeating a bad read does not make it evidence: of damage, of absence, or of a listing's end."""

import asyncio
import os
from contextlib import suppress

import pytest
from support.upkeep import ON_REQUEST, fill, head_of, joined_records, records, recover

from bucketlog import Corrupt, JoinRefused, Unavailable, aio
from bucketlog.api.database import checkout_of
from bucketlog.protocol.names import ANCHOR, LINEAGES, TRAIL
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

BAD_GETS = ["corrupt_body", "stuck_bit", "short_body", "html_200", "missing"]


async def behind(world):
    """A checkout with 30 commits, most of them only in segments, and one with none of them."""
    ahead, old = await world.start("ahead", follow=False), await world.start("old", follow=False)
    await fill(ahead.db, 30)
    return ahead, old


def damage(world, key):
    world.bucket.write(key, world.bucket.read(key)[:-1] + b"?")


@pytest.mark.parametrize("kind", BAD_GETS)
@virtual
async def test_recover_gives_up_no_commit_for_a_sound_segment_that_it_cannot_read(kind):
    with World(tuning=ON_REQUEST) as world:
        ahead, old = await behind(world)
        expected, key = await records(ahead.db), head_of(world).index.segments[1].key
        await asyncio.sleep(1)  # for the last write's spare
        damage(world, "head")
        stored, fault = dict(world.bucket.objects), world.bucket.inject(kind, "GET", key)
        with pytest.raises(Unavailable, match=key):
            await recover(old)
        assert world.bucket.objects == stored
        fault.count = fault.fired + 5
        assert (await recover(old)).from_commit == 30
        assert await joined_records(world) == expected


@pytest.mark.parametrize("skip", range(8))
@virtual
async def test_recover_takes_the_remains_of_a_damaged_segment_only_from_its_true_bytes(skip):
    with World(tuning=ON_REQUEST) as world:
        _, old = await behind(world)
        key = head_of(world).index.segments[0].key
        damage(world, key), damage(world, "head")
        world.bucket.inject("stuck_bit", "GET", key, skip=skip, count=1)
        assert (await recover(old)).from_commit == 30


@pytest.mark.parametrize("kind", BAD_GETS)
@virtual
async def test_recover_does_not_replace_a_sound_head_that_it_cannot_read(kind):
    with World(tuning=ON_REQUEST) as world:
        _, old = await behind(world)
        await asyncio.sleep(1)  # for the last write's spare
        stored = dict(world.bucket.objects)
        world.bucket.inject(kind, "GET", "head")
        with pytest.raises(Unavailable):
            await recover(old)
        assert world.bucket.objects == stored


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("kind", ["false_end", "garbled_key"])
@virtual
async def test_recover_gives_up_no_commit_for_a_false_listing(kind, seed):
    with World(tuning=ON_REQUEST) as world:
        _, old = await behind(world)
        damage(world, "head")
        world.bucket.random.seed(seed)
        world.bucket.inject(kind, "LIST", LINEAGES, count=1)
        assert (await recover(old)).from_commit == 30


@virtual
async def test_recover_does_not_believe_a_listing_that_is_always_empty(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        _, old = await behind(world)
        world.bucket.delete("head")
        keys = world.bucket.keys
        monkeypatch.setattr(world.bucket, "keys", lambda prefix: [] if prefix == LINEAGES else keys(prefix))
        with pytest.raises(Unavailable, match="list"):
            await recover(old)
        assert world.bucket.read("head") is None


@pytest.mark.parametrize("kind", BAD_GETS)
@virtual
async def test_verify_does_not_call_a_sound_object_damaged(kind):
    with World(tuning=ON_REQUEST) as world:
        ahead, _ = await behind(world)
        await ahead.db.snapshot()
        fault = world.bucket.inject(kind, "GET", head_of(world).index.snapshots[-1].key)
        with pytest.raises(Unavailable):
            await ahead.db.verify(bucket=True)
        fault.count = fault.fired + 8
        assert (await ahead.db.verify(bucket=True)).commit == 30


@pytest.mark.parametrize(
    ("has_md5_etags", "has_checksums", "error"),
    [(True, False, Corrupt), (False, True, Corrupt), (False, False, Unavailable)],
)
@virtual
async def test_damage_is_declared_only_on_a_checksum_of_the_servers(has_md5_etags, has_checksums, error):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.has_md5_etags, world.bucket.has_checksums = has_md5_etags, has_checksums
        ahead, _ = await behind(world)
        damage(world, key := head_of(world).index.segments[0].key)
        with pytest.raises(error, match=key):
            await ahead.db.verify(bucket=True)
        world.bucket.delete(key)  # the way out, where nothing can prove the damage
        await ahead.db.snapshot(full=True)
        await ahead.db.gc(keep_history=0)
        await ahead.db.verify(bucket=True)


@pytest.mark.parametrize("count", [1, 8, None])
@pytest.mark.parametrize("target", ["trail", "segment"])
@pytest.mark.parametrize("kind", BAD_GETS)
@virtual
async def test_gc_leaves_a_whole_trail_whatever_it_fails_to_read(kind, target, count):
    with World(tuning=ON_REQUEST) as world:
        node = await world.start("a", follow=False)
        checkout, positions = checkout_of(node.db), []
        for is_last in False, True:
            for _ in range(3):
                await fill(node.db, 10)
                positions.append(checkout.position)
            await node.db.snapshot()
            if is_last:
                key = TRAIL if target == "trail" else head_of(world).index.segments[1].key
                world.bucket.inject(kind, "GET", key, count=count)
                with suppress(Unavailable):
                    await node.db.gc(keep_history=0)
                world.bucket.heal()
            await node.db.gc(keep_history=0)
        head = await checkout.head()
        assert [await checkout.is_proven_prefix(position, head) for position in positions] == [True] * 6


@virtual
async def test_an_anchor_that_one_listing_leaves_out_is_still_found():
    with World() as world:
        client = checkout_of((await world.start("a", follow=False)).db).client
        entry = await client.listed(ANCHOR)
        world.bucket.inject("false_end", "LIST", ANCHOR, count=3)
        assert await client.listed(ANCHOR) == entry is not None


@virtual
async def test_init_makes_no_store_over_remains_that_a_listing_hides(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        ahead, _ = await behind(world)
        world.bucket.delete("head")
        keys = world.bucket.keys
        monkeypatch.setattr(world.bucket, "keys", lambda prefix: keys(prefix) if prefix == ANCHOR else [])
        with pytest.raises(JoinRefused, match="remains"):
            await aio.init(
                world.bucket.url, ahead.machine.path.with_name("new"), environment=ahead.env, bucket=ahead.bucket
            )
        assert world.bucket.read("head") is None


@pytest.mark.parametrize("seconds", [6, 20])
@virtual
async def test_a_bucket_that_is_slow_to_answer_is_waited_for(seconds):
    with World(tuning=ON_REQUEST) as world:
        ahead, _ = await behind(world)
        world.bucket.inject("slow_reply", "GET,LIST,DELETE", LINEAGES, seconds=seconds)
        assert await joined_records(world) == await records(ahead.db)
        await ahead.db.snapshot()
        assert (await ahead.db.gc(keep_history=0)).objects


@virtual
async def test_an_upload_that_is_silent_for_long_is_waited_for_only_while_the_bucket_answers():
    with World(tuning=ON_REQUEST) as world:
        client = checkout_of((await world.start("a", follow=False)).db).client
        world.bucket.inject("slow_reply", "PUT", LINEAGES, seconds=200)
        await client.create(f"{LINEAGES}large", bytes(4 << 20))
        await client.create("small", b"")
        world.bucket.inject("hang")
        with pytest.raises(Unavailable):
            async with asyncio.timeout(120):
                await client.create("larger", bytes(8 << 20))


@pytest.mark.parametrize("call", ["join", "sync", "put"])
@virtual
async def test_a_download_that_is_slow_but_moving_outlasts_the_timeout(call):
    with World(tuning=ON_REQUEST) as world:
        ahead, old = await behind(world)
        await ahead.db.snapshot()
        world.bucket.inject("drip_body", "GET", LINEAGES, seconds=200)
        if call == "join":
            assert await joined_records(world) == await records(ahead.db)
        elif call == "sync":
            assert await records(old.db) == await records(ahead.db)
        else:
            assert (await old.db.put("k", 1)).commit == 31


@virtual
async def test_a_slow_download_that_keeps_failing_is_given_up():
    with World(tuning=ON_REQUEST) as world:
        _, old = await behind(world)
        for key in world.bucket.keys(LINEAGES):
            world.bucket.objects[key] = world.bucket.objects[key]._replace(body=b"not what its ETag says")
        world.bucket.has_checksums = False
        world.bucket.inject("drip_body", "GET", LINEAGES, seconds=40)
        with pytest.raises(Unavailable):
            async with asyncio.timeout(600):
                await old.db.sync()


@virtual
async def test_a_large_write_is_given_up_in_time_if_only_reads_are_answered():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False, timeout=6)
        world.bucket.inject("hang", "PUT")
        with pytest.raises(Unavailable):
            async with asyncio.timeout(35):
                await a.db.put("k", os.urandom(1_500_000).hex())
