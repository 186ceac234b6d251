"""Each lineage's origin and opening are stated in the bucket, so a recovery need not guess them."""

import asyncio
import os
from random import Random

import pytest
from copies.unfinished_recoveries import fail_to_recover
from support.lost_heads import idle
from support.places import NEW, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, joined_records, kept_records, lose_spares, records

from bucketlog import Diverged
from bucketlog.protocol import names
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SEEDS = int(os.environ.get("DISASTER_SEEDS", 25))  # raise it for a wider search


def notes_in(bucket, kind):
    return [key for key in bucket.keys(names.LINEAGES) if key.endswith(kind)]


@pytest.mark.parametrize("to", [None, NEW])
@pytest.mark.parametrize("second_is_behind", [False, True])
@pytest.mark.parametrize("is_like_minio", [False, True])
@virtual
async def test_followers_of_a_recovery_follow_a_second_with_no_write_between(is_like_minio, second_is_behind, to):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = is_like_minio
        a, b = await idle(world, "a", "b")
        await a.db.put("first", 1)
        await (lose_spares(world) if second_is_behind else b.db.sync())
        await asyncio.sleep(5)
        for node, place in (a, None), (b, to):
            world.bucket.delete("head")
            await recover_to(node, place)
        await a.db.put("second", 1)
        assert list(await records(a.db)) == ["first", "second"]


@virtual
async def test_a_checkout_that_wrote_after_the_first_recovery_is_not_taken_for_one_that_only_followed():
    with World(tuning=ON_REQUEST) as world:
        a, b = await idle(world, "a", "b")
        await b.db.put("first", 1)
        await a.db.sync()
        world.bucket.delete("head")
        await recover_to(a, None)
        lost = await a.db.put("lost", 1)
        await lose_spares(world)
        world.bucket.delete("head")
        assert (await recover_to(b, None)).commit > lost.commit
        with pytest.raises(Diverged):
            await a.db.sync()
        assert "lost" in await kept_records(a)


@virtual
async def test_a_checkout_behind_a_rewind_that_has_been_collected_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, asleep = await idle(world, "a", "asleep")
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        await a.db.rewind(2)
        await fill(a.db, 50)
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        await recover_to(a, None)
        assert await records(asleep.db) == await records(a.db)


@pytest.mark.parametrize("origin", ["sound", "damaged", "never stated"])
@virtual
async def test_only_its_origin_clears_an_unfinished_recovery_in_a_checkout_that_is_far_behind(origin):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        await behind.db.put("first", 1)
        await fill(a.db, 60, keys=100)
        expected = await records(a.db)
        await asyncio.sleep(5)
        world.bucket.objects.clear()
        await fail_to_recover(world, behind)
        [key] = notes_in(world.bucket, "origin")
        if origin != "sound":
            world.bucket.write(key, b"rot") if origin == "damaged" else world.bucket.delete(key)
            with pytest.raises(Diverged, match="add --discard here"):
                await recover_to(a, None)
        await recover_to(a, None, discard=origin != "sound")
        assert await joined_records(world) == expected


@pytest.mark.parametrize("opening", ["sound", "damaged"])
@virtual
async def test_a_recovery_that_opened_is_not_passed_over_though_it_was_from_an_older_state(opening):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        await behind.db.put("first", 1)
        await fill(a.db, 60, keys=100)
        await asyncio.sleep(5)
        world.bucket.objects.clear()
        await recover_to(behind, None)
        if opening == "damaged":
            world.bucket.write(*notes_in(world.bucket, "opened"), b"rot")
        world.bucket.delete("head")
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, None)


@pytest.mark.parametrize("seed", range(SEEDS))
@virtual
async def test_where_only_head_is_ever_lost_no_recovery_is_refused_and_no_checkout_diverges(seed):
    with World(seed=seed, tuning=ON_REQUEST) as world:
        rng, world.bucket.is_like_minio = Random(seed), bool(seed % 2)
        nodes, written = await idle(world, *"abcd"), set()
        for step in range(6):
            for node in rng.sample(nodes, rng.choice([0, 0, 1, 2])):
                for key in (f"{step}/{node.name}/{n}" for n in range(rng.choice([1, 8]))):
                    await node.db.put(key, 1)
                    written.add(key)
            for node in rng.sample(nodes, rng.randrange(3)):
                await node.db.sync()
            await asyncio.sleep(5)
            world.bucket.delete("head")
            if rng.random() < 0.4:
                await fail_to_recover(world, rng.choice(nodes))
            await recover_to(rng.choice(nodes), None)
        for node in *nodes, await start_at(world, "new", world.bucket.url):
            assert set(await records(node.db)) == written


@virtual
async def test_a_recovery_that_leaps_to_a_rewind_keeps_the_earlier_recoveries_among_its_lineages():
    with World(tuning=ON_REQUEST) as world:
        a, follower, asleep = await idle(world, "a", "follower", "asleep")
        await asleep.db.put("first", 1)
        await asyncio.sleep(5)
        world.bucket.delete("head")
        await recover_to(a, None)
        saved = await follower.db.put("second", 1)
        await a.db.put("undone", 1)
        await a.db.rewind(saved.commit)
        await asyncio.sleep(5)
        world.bucket.delete("head")
        await recover_to(asleep, None)
        await asleep.db.sync(saved.commit, lineage=saved.lineage)
        assert list(await records(follower.db)) == ["first", "second"]
