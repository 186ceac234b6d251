"""Open bugs in which a recovery is refused, or strands a checkout, though no commit is lost."""

import asyncio

import pytest
from copies.places import recover_to
from open_bugs import expect_no, open_bug
from upkeep_helpers import ON_REQUEST, fill, joined_records, records

from bucketlog import Diverged, OutcomeUnknown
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
