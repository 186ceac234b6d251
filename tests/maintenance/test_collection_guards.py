"""What collection must spare, and what it must not."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace
from support.upkeep import ON_REQUEST, ages_at, fill, head_of, recover

from bucketlog.maintenance.retention import plan_floor
from bucketlog.protocol import names
from bucketlog.protocol.head import CombinerInfo, first_head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.position import genesis
from bucketlog.tuning import Tuning
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

START = genesis(b"s" * 16, b"l" * 8, 0.0)


def leave_object(world, folder="parts"):
    key = names.new_object(folder, head_of(world).position, Random(len(world.bucket.objects)))
    world.bucket.write(key, b"")
    return key


def leave_post(world):
    key = names.new_post(head_of(world).position.round, bytes(16), 1, Random(len(world.bucket.objects)))
    world.bucket.write(key, b"")
    return key


@virtual
async def test_a_dry_run_changes_nothing_even_if_asked_to_remember():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await fill(a.db, 20)
        await a.db.snapshot()
        before = head_of(world).index
        assert (await a.db.gc(keep_history=0, remember=True, dry_run=True)).objects > 0
        assert head_of(world).index == before


@virtual
async def test_an_old_attachment_that_is_in_use_spares_no_other_kind_of_object():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await a.db.put("large", "x" * ON_REQUEST.attachment_bytes)
        [attachment] = [key for key in world.bucket.keys(names.LINEAGES) if "/attachments/" in key]
        stray = leave_object(world)
        await fill(a.db, 3)
        await a.db.gc(keep_history=0)
        assert attachment in world.bucket.objects and stray not in world.bucket.objects


@pytest.mark.parametrize("reset", ["rewind", "recover"])
@virtual
async def test_only_a_recovery_spares_what_came_before_it_and_only_for_the_length_of_the_history(reset):
    with World(tuning=replace(ON_REQUEST, collect_grace_s=0)) as world:
        a = await world.start("a", follow=False)
        stray = leave_object(world)
        commits = await fill(a.db, 3)
        if reset == "rewind":
            await a.db.rewind(commits[0])
        else:
            world.bucket.delete("head")
            await recover(a)
            await a.db.sync()
        await a.db.gc(keep_history=2000)
        assert (stray in world.bucket.objects) == (reset == "recover")
        await asyncio.sleep(3000)
        await a.db.gc(keep_history=2000)
        assert stray not in world.bucket.objects


@virtual
async def test_a_post_goes_once_its_window_has_passed_and_a_strangers_object_never():
    with World(tuning=replace(ON_REQUEST, window_rounds=5)) as world:
        a = await world.start("a", follow=False)
        world.bucket.write(strangers := "inbox/head", b"")
        await asyncio.sleep(2 * ON_REQUEST.proposal_lifetime_s)
        old = leave_post(world)
        await fill(a.db, 5)
        fresh = leave_post(world)
        await a.db.gc()
        assert old not in world.bucket.objects
        assert world.bucket.keys("inbox/") == [fresh, strangers]


@virtual
async def test_dead_posts_wait_while_a_burst_is_under_way():
    with World(tuning=replace(ON_REQUEST, window_rounds=2)) as world:
        a = await world.start("a", follow=False)
        dead = leave_post(world)
        await fill(a.db, 3)
        assert (await a.db.gc(dry_run=True)).objects == 1
        world.bucket.write("head", replace(head_of(world), combining=CombinerInfo(b"combiner", crowd=100)).encode())
        assert (await (await world.start("b", follow=False)).db.gc(dry_run=True)).objects == 0
        assert dead in world.bucket.objects


@virtual
async def test_a_collection_that_another_overtakes_keeps_the_history_that_it_was_asked_to():
    hour = 40
    with World(tuning=replace(ON_REQUEST, snapshot_every_s=hour)) as world:
        a, b, commits = await world.start("a", follow=False), await world.start("b", follow=False), []
        for hours, takes_snapshot in (24, True), (38, False), (9, True), (1, False):
            await asyncio.sleep(hours * hour)
            commits.append((await a.db.put("k", hours)).commit)
            if takes_snapshot:
                await a.db.snapshot()
        await asyncio.sleep(2 * hour)
        trail = world.bucket.inject("hold", "PUT", names.TRAIL, client=a.name, count=1)
        shorter = a.spawn(a.db.gc(keep_history=24 * hour))
        await trail.reached()
        assert (await b.db.gc(keep_history=14 * 24 * hour)).snapshots_dropped == 1
        world.bucket.heal()
        await shorter
        assert (await b.db.get_at("k", commits[1])).value == 38


def head_with(**index_fields):
    head = first_head(START)
    return replace(head, position=replace(START, round=100), index=replace(head.index, **index_fields))


def test_a_snapshot_stays_for_a_while_after_it_is_replaced():
    snapshots = [SnapshotRef(str(n), replace(START, round=n, time=float(n)), 0, time=float(n)) for n in range(3)]
    head, tuning = head_with(snapshots=snapshots), Tuning()
    assert plan_floor(head, ages_at(10.0), 86400.0, tuning).drop_snapshots == []
    assert plan_floor(head, ages_at(10.0 + tuning.snapshot_every_s), 86400.0, tuning).drop_snapshots == ["1"]


def test_the_floor_follows_the_last_collection_and_with_no_history_the_newest_round():
    head, tuning = head_with(collected=replace(START, round=40, time=1.0)), Tuning()
    assert plan_floor(head, ages_at(2 * tuning.collect_grace_s), 86400.0, tuning).floor == 40
    assert plan_floor(head, ages_at(0.0), 0.0, tuning).floor == 100


@virtual
async def test_a_history_given_in_whole_seconds_leaves_a_head_that_is_stored_as_it_is_read():
    with World() as world:
        await (await world.start("a")).db.gc(keep_history=30 * 86400, remember=True)
        assert head_of(world).index.history_s == 30 * 86400
        assert head_of(world).encode() == world.bucket.read(names.HEAD)
