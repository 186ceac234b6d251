"""Open bugs in which a recovery is refused, or strands a checkout, though no commit is lost."""

import asyncio

import pytest
from copies.places import FAR, HOME, NEW, open_places, recover_to, start_at
from copies.test_head_put_back import swapped_by_a_killed_writer
from copies.test_late_spares import put_back_after_an_interrupted_recovery, rot_the_last_spare
from open_bugs import expect_no, open_bug
from upkeep_helpers import ON_REQUEST, fill, joined_records, records

from bucketlog import Conflict, Diverged, OutcomeUnknown, Unavailable, aio
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("recover-03")
@virtual
async def test_a_checkout_behind_a_lineage_that_nothing_names_any_more_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, asleep = [await world.start(name, follow=False) for name in ("a", "asleep")]
        await asleep.db.put("first", 1)
        await fill(a.db, 2)
        await a.db.rewind(2)
        await fill(a.db, 50)
        await a.db.snapshot(full=True)
        await a.db.gc(keep_history=0)
        world.bucket.delete("head")
        await recover_to(a, None)
        expected = await records(a.db)
        with expect_no(Diverged):
            assert await records(asleep.db) == expected


@open_bug("rescue-04")
@virtual
async def test_a_wiped_copy_is_repaired_if_the_round_that_the_bucket_lost_held_no_commit(monkeypatch):
    with World(tuning=ON_REQUEST) as world:
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await b.db.put("k", 1)
        expected = await records(a.db)
        await b.db.snapshot()
        await asyncio.sleep(5)  # for its spare to land
        world.bucket.objects.clear()
        await recover_to(a, None)
        assert await records(b.db) == expected
        database = type(b.db._checkout._local.files.database)
        await b.db.close()
        monkeypatch.setattr(database, "furthest_position", lambda _: None)  # the tables of 0.2.0 name none
        (log := b.machine.path / ".bucketlog/state/log").write_bytes(bytes(log.stat().st_size))
        with expect_no(Diverged, "lost a write"):
            assert await records((await world.start("b", follow=False)).db) == expected


@open_bug("last-01")
@virtual
async def test_an_unfinished_recovery_in_a_checkout_that_is_far_behind_does_not_block_a_better_one():
    with World(tuning=ON_REQUEST) as world:
        a, behind = [await world.start(name, follow=False) for name in ("a", "behind")]
        await behind.db.put("first", 1)
        await fill(a.db, 60, keys=100)
        expected = await records(a.db)
        await asyncio.sleep(5)
        world.bucket.objects.clear()
        world.bucket.inject("internal", "PUT", "head")
        with pytest.raises(OutcomeUnknown):
            await recover_to(behind, None, timeout=3)
        world.bucket.heal()
        with expect_no(Diverged, "add --discard here"):
            await recover_to(a, None)
        assert await joined_records(world) == expected


@open_bug("vault-05")
@pytest.mark.parametrize("is_like_minio", [False, True])
@virtual
async def test_checkouts_that_followed_a_recovery_follow_a_second_with_no_write_between(is_like_minio):
    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = is_like_minio
        a, b = [await world.start(name, follow=False) for name in "ab"]
        await a.db.put("first", 1)
        await b.db.sync()
        await asyncio.sleep(5)
        world.bucket.delete("head")
        await recover_to(a, None)
        await a.db.sync()
        world.bucket.delete("head")
        await recover_to(b, None)
        with expect_no(Diverged):
            await a.db.sync()


@open_bug("again-22")
@virtual
async def test_the_newest_head_takes_writes_if_it_is_put_back_after_an_interrupted_recovery():
    with World() as world:
        a = await put_back_after_an_interrupted_recovery(world)
        with expect_no(OutcomeUnknown):
            await a.db.put("later", 1)


@open_bug("again-26")
@virtual
async def test_a_head_that_ends_in_a_rival_round_is_not_called_healthy():
    with World() as world:
        world.bucket.is_like_minio = True
        b = await swapped_by_a_killed_writer(world)
        with expect_no(Conflict, "healthy"):
            await recover_to(b, None, dry_run=True)


@open_bug("closer-02")
@virtual
async def test_a_spare_that_the_server_cannot_read_or_list_stops_no_write():
    with World() as world:
        other, _ = await rot_the_last_spare(world)
        with expect_no(Unavailable):
            await other.db.put("next", 3)


@open_bug("closer-04")
@virtual
async def test_a_forced_recovery_that_is_killed_does_not_stop_the_store_that_a_move_then_opens():
    async def kill_at(swap, node, work):
        node.spawn(work)
        await swap.reached()
        node.crash()
        new.heal(swap)

    with World(tuning=ON_REQUEST) as world:
        world.bucket.is_like_minio = (new := world.bucket.place(NEW, FAR)).is_like_minio = True
        a = await world.start("a", follow=False)
        await a.db.put("first", 1)
        opening = new.inject("hang", "PUT", "head", when=lambda _: HOME not in open_places(world))
        await kill_at(opening, a, a.db.move(NEW, endpoint=FAR))
        b = await start_at(world, "b", NEW, FAR, follow=False)
        forcing = aio.recover(b.machine.path, to=NEW, force=True, environment=b.env, bucket=b.bucket)
        await kill_at(new.inject("hang", "PUT", "head"), b, forcing)
        await (await world.start("a", follow=False)).db.move(NEW, endpoint=FAR)
        with expect_no((Unavailable, OutcomeUnknown)):
            await (await start_at(world, "c", NEW, FAR)).db.put("later", 1)
