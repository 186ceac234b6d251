"""A recovery that meets an earlier one, finished or not."""

import asyncio

import pytest
from copies.unfinished_recoveries import fail_to_recover
from support.lost_heads import forked, idle, lose_footprints
from support.places import NEW, recover_to, start_at
from support.spares import roll_back_unnoticed
from support.upkeep import ON_REQUEST, fill, joined_records, kept_records, lose_spares, records

from bucketlog import Diverged, HistoryGone
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("lead, deletes", [(1, False), (1, True), (60, False)])
@pytest.mark.parametrize("loss", ["head", "everything", "rollback"])
@virtual
async def test_an_unfinished_recovery_in_a_checkout_that_is_behind_does_not_block_a_better_one(loss, lead, deletes):
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        earlier = dict(world.bucket.objects)
        await behind.db.put("first", 1)
        await fill(a.db, lead, keys=100)
        if deletes:
            await a.db.delete("first")
        expected = await records(a.db)
        if loss == "head":
            world.bucket.delete("head")
        else:
            world.bucket.objects = earlier if loss == "rollback" else {}
        await fail_to_recover(world, behind)
        await recover_to(a, None)
        assert await joined_records(world) == expected


@virtual
async def test_a_refusal_over_an_older_recovery_does_not_send_the_operator_back_to_it():
    with World(tuning=ON_REQUEST) as world:
        a, behind = await idle(world, "a", "behind")
        await behind.db.put("first", 1)
        await a.db.delete("first")
        await fill(a.db, 60)
        await lose_spares(world)
        world.bucket.objects.clear()
        await fail_to_recover(world, behind)
        lose_footprints(a)
        with pytest.raises(Diverged, match="add --discard here"):
            await recover_to(a, None)


@pytest.mark.parametrize("keys", [1, 50])
@virtual
async def test_an_unfinished_recovery_of_another_history_is_not_passed_over(keys):
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, 3, 0)
        await fill(b.db, 60, keys, prefix="theirs")
        await lose_spares(world)
        world.bucket.objects.clear()
        await fail_to_recover(world, a)
        with pytest.raises(Diverged, match="--discard"):
            await recover_to(b, None)


@pytest.mark.parametrize("before, after", [(0, 0), (1, 0), (3, 60)])
@virtual
async def test_a_rollback_to_before_a_recovery_needs_no_discarding(before, after):
    with World(tuning=ON_REQUEST) as world:
        [a] = await idle(world, "a")
        await a.db.put("deleted", 1)
        earlier = world.bucket.read("head")
        await fill(a.db, before)
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.db.delete("deleted")
        await fill(a.db, after)
        expected = await records(a.db)
        world.bucket.write("head", earlier)
        await recover_to(a, None)
        assert await joined_records(world) == expected


@virtual
async def test_a_checkout_behind_a_recovery_whose_objects_are_collected_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, asleep = await idle(world, "a", "asleep")
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        world.bucket.delete("head")
        await recover_to(a, None)
        await fill(a.db, 50)
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        await recover_to(a, None)
        assert await records(asleep.db) == await records(a.db)


@pytest.mark.parametrize("target", [None, NEW])
@virtual
async def test_a_checkout_that_slept_through_two_recoveries_catches_up(target):
    with World(tuning=ON_REQUEST) as world:
        a, asleep = await idle(world, "a", "asleep")
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        for place in None, target:
            await fill(a.db, 1)
            world.bucket.delete("head")
            await recover_to(a, place)
        current = (await start_at(world, "c", NEW) if target else a).db
        assert await records(asleep.db) == await records(current)


@virtual
async def test_a_second_recovery_remembers_which_rounds_the_first_disputed():
    with World(tuning=ON_REQUEST) as world:
        a, b = await forked(world, 60, 3)
        await recover_to(a, None, discard=True)
        world.bucket.objects.clear()
        await recover_to(a, None)
        with pytest.raises(Diverged):
            await b.db.sync()
        assert "theirs/0000" in await kept_records(b)


@pytest.mark.parametrize("second", ["the same checkout", "one that takes the first's snapshot"])
@virtual
async def test_a_wait_for_a_commit_that_the_first_of_two_recoveries_lost_fails(second):
    with World() as world:
        a, b, stale = await idle(world, "a", "b", "stale")
        kept = await b.db.put("kept", 1)
        lost = (await a.db.put("k", "lost")).commit
        await lose_spares(world)
        for node in b, b if second == "the same checkout" else stale:
            world.bucket.delete("head")
            await recover_to(node, None)
        [c] = await idle(world, "c")
        assert list(await records(c.db)) == ["kept"]
        with pytest.raises(HistoryGone):
            await c.db.sync(to=lost)
        if second == "the same checkout":
            await c.db.sync(kept.commit, lineage=kept.lineage)


@virtual
async def test_the_writes_after_a_recovery_that_this_checkout_never_saw_are_not_dropped_unasked():
    with World(tuning=ON_REQUEST) as world:
        a, x = await idle(world, "a", "x")
        await a.db.put("k", 1)
        await x.db.sync()
        earlier = world.bucket.read("head")
        world.bucket.delete("head")
        await recover_to(x, None)
        await x.db.put("saved", 1)
        await asyncio.sleep(5)
        roll_back_unnoticed(world.bucket, earlier)
        await fill(a.db, 40)
        world.bucket.delete("head")
        with pytest.raises(Diverged):
            await recover_to(a, None)


@pytest.mark.parametrize("lead", [3, 60])
@virtual
async def test_a_delete_that_only_an_earlier_recoverys_snapshot_holds_is_not_undone_unasked(lead):
    with World(tuning=ON_REQUEST) as world:
        a, x = await idle(world, "a", "x")
        for key in "old", "new":
            await x.db.put(key, 1)
        await a.db.sync()
        earlier = dict(world.bucket.objects)
        await x.db.delete("new")
        await asyncio.sleep(5)
        world.bucket.objects = earlier
        await fill(a.db, lead, keys=100)
        await asyncio.sleep(5)
        await recover_to(x, None, discard=True)
        await lose_spares(world)
        world.bucket.delete("head")
        with pytest.raises(Diverged):
            await recover_to(a, None)


@pytest.mark.parametrize("is_ahead", [True, False])
@virtual
async def test_a_recovery_that_was_undone_before_any_write_does_not_beat_later_writes(is_ahead):
    with World(tuning=ON_REQUEST) as world:
        a, undone, behind = await idle(world, "a", "undone", "behind")
        await a.db.put("first", 1)
        await behind.db.sync()
        await asyncio.sleep(5)
        head = world.bucket.read("head")
        world.bucket.delete("head")
        await recover_to(undone, None)
        roll_back_unnoticed(world.bucket, head)
        await a.db.put("later", 1)
        await asyncio.sleep(5)
        world.bucket.delete("head")
        await recover_to(a if is_ahead else behind, None)
        assert (await behind.db.get("later")).value == 1
