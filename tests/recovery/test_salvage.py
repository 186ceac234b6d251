"""`recover` keeps every commit that is intact in a damaged object, and the bytes of the `head` that it replaces."""

import asyncio

import pytest
from msgspec.structs import replace
from support.noted import noted_on
from support.upkeep import ON_REQUEST, fill, head_of, joined_records, lose_spares, records, recover

import bucketlog
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

ALL_IN_HEAD = replace(ON_REQUEST, seal_bytes=1 << 20, inline_max_bytes=1 << 20)


def flip(world, key, at):
    data = bytearray(world.bucket.read(key))
    data[at] ^= 1
    world.bucket.write(key, bytes(data))
    return bytes(data)


@pytest.mark.parametrize("place", ["magic", "size", "front", "index", "padding", "trailer", "last byte"])
@virtual
async def test_damage_outside_the_rounds_loses_no_commit(place):
    with World(tuning=ALL_IN_HEAD) as world:
        a, old = await world.start("a", follow=False), await world.start("old", follow=False)
        await fill(old.db, 1)
        await fill(a.db, 5, prefix="later")
        data, places = world.bucket.read("head"), {"magic": 0, "size": 31, "front": 60, "trailer": -12, "last byte": -1}
        places |= {"index": data.rindex(b"BKLG") + 60, "padding": data.index(head_of(world).frames[0].data) - 1}
        expected, damaged = await records(a.db), flip(world, "head", places[place])
        done = await recover(old)
        assert (done.from_commit, done.salvaged_commits) == (6, 5)
        assert await joined_records(world) == await records(a.db) == expected
        await a.db.gc()
        assert world.bucket.read(done.replaced_head) == damaged
        await a.db.gc(keep_history=0)
        assert world.bucket.read(done.replaced_head) is None


@virtual
async def test_a_damaged_round_ends_the_salvage_and_the_report_names_what_lies_beyond():
    with World(tuning=ALL_IN_HEAD) as world:
        a, old = await world.start("a", follow=False), await world.start("old", follow=False)
        await a.db.gc(keep_history=86400, remember=True)
        await fill(a.db, 5)
        await lose_spares(world)
        [frame] = [frame for frame in head_of(world).frames if frame.commit == 5]
        flip(world, "head", world.bucket.read("head").index(frame.data) + frame.size - 3)
        with pytest.raises(bucketlog.Diverged, match="holds commits up to 7"):
            await recover(old)
        done = await recover(old, discard=True)
        assert done.from_commit == 4 and "holds commits up to 7" in done.finding
        assert head_of(world).index.history_s == 86400


@virtual
async def test_the_rounds_of_a_segment_outlive_its_checksum():
    with World(tuning=ON_REQUEST) as world:
        a, old = await world.start("a", follow=False), await world.start("old", follow=False)
        await fill(a.db, 30)
        expected = await records(a.db)
        for key in head_of(world).index.segments[0].key, "head":
            flip(world, key, -1)
        assert (await recover(old)).from_commit == 30
        assert await joined_records(world) == expected


@virtual
async def test_an_interrupted_recovery_names_its_id():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 3)
        world.bucket.delete("head")
        world.bucket.inject("hold_reply", "PUT", "head", count=1)
        with pytest.raises(TimeoutError) as interrupted:
            async with asyncio.timeout(5):
                await bucketlog.aio.recover(a.machine.path, environment=a.env, bucket=a.bucket)
        [id] = noted_on(interrupted.value)
        outcome = await a.db.outcome(id)
        assert outcome.saved and outcome.commit == head_of(world).position.commit
