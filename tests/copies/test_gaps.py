"""A recovery crosses a gap in the log only on proof, and clears what the bucket holds only on proof."""

import asyncio
import math

import pytest
from support.lost_heads import forked, head_lost_after_a_rewound_rival, idle, lose_footprints
from support.places import HOME, NEW, copy_by_hand, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, joined_records, kept_records, lose_spares, records

from bucketlog import Conflict, Diverged, aio
from bucketlog.local.copy import LocalCopy
from bucketlog.protocol import names
from bucketlog.recovery import left_out
from bucketlog.recovery.ancestry import Ancestry
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


def lose_segments(world, is_lost):
    for key in world.bucket.keys(names.LINEAGES):
        if "/segments/" in key and is_lost(names.round_of(key) or 0):
            world.bucket.delete(key)


@virtual
async def test_a_recovery_keeps_its_checkouts_write_though_the_trail_of_a_rival_history_is_lost(world):
    a = await head_lost_after_a_rewound_rival(world)
    world.bucket.delete(names.TRAIL)
    with pytest.raises(Diverged):
        await recover_to(a, None)
    await recover_to(a, None, discard=True)
    assert set(await joined_records(world)) == {"shared", "order"}


@pytest.mark.parametrize("rival", ["loses its segments", "recovers"])
@virtual
async def test_a_recovery_keeps_its_checkouts_write_though_the_trail_ends_before_it(world, rival):
    [a] = await idle(world, "a")
    await a.db.put("shared", 1)
    base = dict(world.bucket.objects)
    await a.db.put("shared", "ours")
    await a.db.close()
    await lose_spares(world)
    world.bucket.objects = dict(base)
    [b] = await idle(world, "b")
    for n in range(8):
        await b.db.put("shared", n)
    if rival == "recovers":
        world.bucket.delete("head")
        await recover_to(b, None)
        await b.db.put("shared", "theirs")
    else:
        await b.db.snapshot()
    await b.db.close()
    world.bucket.delete("head")
    lose_segments(world, lambda round: round < 10**9)
    for _ in range(2):
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(a, None)
        assert (await kept_records(a))["shared"][0] == "ours"


@pytest.mark.parametrize("missed", ["recovery", "collection"])
@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_checkout_that_is_only_far_behind_a_head_that_was_put_back_keeps_every_write(world, missed, target):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    [sleeper] = await idle(world, "sleeper")
    await sleeper.db.close()
    await a.db.put("k", 2)
    if missed == "recovery":
        world.bucket.delete("head")
        await recover_to(a, None)
    else:
        await fill(a.db, 300)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
    await a.db.put("k", 3)
    earlier = world.bucket.read("head")
    await a.db.put("k", 4)
    saved = await records(a.db)
    await a.db.close()
    world.bucket.write("head", earlier)
    assert (await recover_to(sleeper, target)).abandoned_commit is None
    assert await records((await start_at(world, "joiner", target or HOME)).db) == saved


async def old_checkout_without_proof(world, loss="the trail"):
    """Gives it, and the store's records."""
    a, old = await idle(world, "a", "old")
    await old.db.put("first", 1)
    await old.db.close()
    await fill(a.db, 40)
    await a.db.snapshot()
    if loss == "the trail":
        await a.db.gc(keep_history=0)
        world.bucket.delete(names.TRAIL)
    else:
        lose_segments(world, lambda round: round < 20)
    await a.db.put("last", 1)
    expected = await records(a.db)
    await a.db.close()
    world.bucket.delete("head")
    return old, expected


@virtual
async def test_a_rivals_spares_that_were_restored_after_a_recovery_are_not_passed_over(world):
    [sleeper] = await idle(world, "sleeper")
    await sleeper.db.close()
    a, _ = await forked(world, 5, 3)
    rivals = {key: world.bucket.read(key) for key in world.bucket.keys(names.LINEAGES) if "/segments/" in key}
    world.bucket.objects.clear()
    await recover_to(a, None)
    await a.db.put("later", 1)
    await asyncio.sleep(5)
    for key, body in rivals.items():
        world.bucket.write(key, body)
    world.bucket.delete("head")
    for node in sleeper, a:
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(node, None)


def kept_folders(node):
    return list(node.machine.path.glob(".bucketlog/kept/*"))


@pytest.mark.parametrize("loss", ["the trail", "segments"])
@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_an_old_checkout_is_refused_until_it_may_set_its_copy_aside(world, target, loss):
    old, expected = await old_checkout_without_proof(world, loss)
    with pytest.raises(Diverged, match="--set-aside"):
        await recover_to(old, target)
    plan = await recover_to(old, target, set_aside=True, dry_run=True)
    assert "SET ASIDE" in plan.finding and plan.abandoned_commit is None
    assert await kept_records(old) == {"first": (1, 1)} and not kept_folders(old)
    await recover_to(old, target, set_aside=True, plan=plan)
    assert await records((await start_at(world, "joiner", target or HOME)).db) == expected
    [kept] = kept_folders(old)
    options = {"max_staleness": None, "follow": False, "environment": old.machine.new_node().env, "bucket": old.bucket}
    async with await aio.open(kept, **options) as db:
        assert [record.key async for record in db.scan()] == ["first"]


@virtual
async def test_a_copy_is_set_aside_only_if_the_plan_showed_that(world):
    old, _ = await old_checkout_without_proof(world)
    plan = await recover_to(old, None, dry_run=True)
    with pytest.raises(Conflict, match="more than it had shown"):
        await recover_to(old, None, set_aside=True, plan=plan)


@virtual
async def test_the_prompt_to_discard_the_buckets_commits_names_the_way_to_keep_them(world):
    old, _ = await old_checkout_without_proof(world)
    finding = (await recover_to(old, None, dry_run=True)).finding
    assert "DISCARDED" in finding and "--set-aside" in finding


@virtual
async def test_a_copy_that_is_proven_is_not_set_aside(world):
    a, old = await idle(world, "a", "old")
    await old.db.put("first", 1)
    await fill(a.db, 40)
    await a.db.snapshot()
    await a.db.gc(keep_history=0)
    expected = await records(a.db)
    world.bucket.delete("head")
    assert not (await recover_to(old, None, set_aside=True)).effects
    assert await joined_records(world) == expected and not kept_folders(old)


@virtual
async def test_the_followers_of_a_copy_that_was_set_aside_are_not_taken_for_merely_behind(world):
    a = await head_lost_after_a_rewound_rival(world)
    twin = a.machine.clone("twin")
    await recover_to(a, None, set_aside=True)
    assert "order" not in await joined_records(world) and kept_folders(a)
    with pytest.raises(Diverged):
        await (await twin.new_node().open(follow=False)).sync()


@pytest.mark.parametrize("has_footprints", [False, True])
@virtual
async def test_writes_since_a_rollback_are_seen_though_they_are_fewer_and_dated_earlier(world, has_footprints):
    a, b = await forked(world, 80, 0)
    world.bucket.clock_error_s = -3600
    await (await world.start("since", follow=False)).db.put("since", 1)
    await b.db.close()
    if not has_footprints:
        lose_footprints(a)
    world.bucket.delete("head")
    with pytest.raises(Diverged, match="--discard"):
        await recover_to(a, None)


@pytest.mark.parametrize("recoveries", [0, 1])
@virtual
async def test_footprints_clear_the_remains_of_a_rollback_that_took_no_write(world, recoveries):
    [a] = await idle(world, "a")
    await fill(a.db, 3, prefix="early")
    earlier = dict(world.bucket.objects)
    await fill(a.db, 80)
    for _ in range(recoveries):
        world.bucket.delete("head")
        await recover_to(a, None)
        await fill(a.db, 80, prefix="later")
    expected = await records(a.db)
    await asyncio.sleep(1)
    world.bucket.objects = earlier
    world.bucket.delete("head")
    await recover_to(a, None)
    assert await joined_records(world) == expected


@virtual
async def test_a_checkout_that_lacks_the_frame_of_its_own_recovery_knows_that_snapshot(world, monkeypatch):
    [a] = await idle(world, "a")
    await a.db.put("k", 1)
    world.bucket.delete("head")
    await recover_to(a, None)
    world.bucket.delete("head")
    for key in world.bucket.keys(names.LINEAGES):
        if "/segments/" in key or names.LINEAGE_NOTE.fullmatch(key):
            world.bucket.delete(key)
    with monkeypatch.context() as as_the_first_release_left_it:
        as_the_first_release_left_it.setattr(LocalCopy, "recent_frames", lambda _: [])
        as_the_first_release_left_it.setattr(left_out, "has_come_from", lambda *_: False)
        as_the_first_release_left_it.setattr(Ancestry, "add_forks", lambda *_: None)
        await recover_to(a, None)
    assert set(await joined_records(world)) == {"k"}


@virtual
async def test_writes_since_a_rollback_past_a_recovery_are_seen_though_its_head_and_spare_come_back(world):
    [a] = await idle(world, "a")
    await a.db.put("shared", 1)
    earlier = dict(world.bucket.objects)
    world.bucket.delete("head")
    await recover_to(a, None)
    await a.db.put("ours", 1)
    later, world.bucket.objects = world.bucket.objects, earlier
    await asyncio.sleep(5)
    await (await world.start("since", follow=False)).db.put("since", 1)
    await asyncio.sleep(5)
    for key in later.keys() - earlier.keys():
        if (names.round_of(key) or math.inf) > 10**9:
            world.bucket.write(key, later[key].body)
    world.bucket.delete("head")
    with pytest.raises(Diverged, match="--discard"):
        await recover_to(a, None)


@virtual
async def test_what_a_recovery_discarded_is_not_asked_about_again(world):
    a, _ = await forked(world, 3, 5)
    await recover_to(a, None, discard=True)
    expected = await records(a.db)
    await asyncio.sleep(5)
    copy_by_hand(world.bucket, world.bucket)  # so that every object is new enough to be read
    world.bucket.delete("head")
    await recover_to(a, None)
    assert await joined_records(world) == expected
