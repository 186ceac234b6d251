"""A recovery at an empty prefix leaves out no commit of the backup that it is given, unless it is told to."""

import asyncio

import pytest
from copies.unfinished_recoveries import overwrite_often
from support.lost_heads import idle, lose_footprints
from support.places import BACKUP, NEW, THIRD, contents, open_places, recover_to, start_at
from support.upkeep import ON_REQUEST, fill, kept_records, records

from bucketlog import Conflict, Diverged, NotLive
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.fixture
def world():
    with World(tuning=ON_REQUEST) as world:
        yield world


async def require_asking_first(world, node):
    before = contents(world.bucket.place(BACKUP))
    with pytest.raises(Diverged, match="--discard"):
        await recover_to(node, NEW, output_from=BACKUP)
    assert not open_places(world)
    await recover_to(node, NEW, output_from=BACKUP, discard=True)
    assert contents(world.bucket.place(BACKUP)) == before


@pytest.mark.parametrize("is_collected", [False, True])
@virtual
async def test_a_commit_that_an_earlier_recovery_left_out_counts_though_its_key_was_written_since(world, is_collected):
    a, behind = await idle(world, "a", "behind")
    await behind.db.put("config", "first")
    await a.db.put("config", "left out")
    await a.db.snapshot()
    await a.run(a.db.backup(BACKUP))
    world.bucket.objects.clear()
    await asyncio.sleep(5)
    await recover_to(behind, None)
    await overwrite_often(behind.db)
    if is_collected:
        await behind.db.snapshot()
        await behind.run(behind.db.gc(keep_history=0))
    world.bucket.delete("head")
    await require_asking_first(world, behind)


@virtual
async def test_records_alone_are_no_proof_that_the_checkout_has_its_commits(world):
    a, b = await idle(world, "a", "b")
    await b.db.put("config", "first")
    earlier = dict(world.bucket.objects)
    await a.db.put("config", "left out")
    await a.run(a.db.backup(BACKUP))
    world.bucket.objects = earlier
    await asyncio.sleep(5)
    for _ in range(10):
        await overwrite_often(b.db)
    world.bucket.objects.clear()
    await recover_to(b, None)
    await overwrite_often(b.db)
    world.bucket.objects.clear()
    await require_asking_first(world, b)


@pytest.mark.parametrize("keys", [1, 50])
@pytest.mark.parametrize("is_rolled_back", [False, True])
@virtual
async def test_a_backup_far_behind_is_not_passed_over_without_proof(world, is_rolled_back, keys):
    a, b = await idle(world, "a", "b")
    await a.db.put("shared", 1)
    earlier = dict(world.bucket.objects)
    await fill(a.db, 5, prefix="backed up")
    await a.db.backup(BACKUP)
    if is_rolled_back:
        world.bucket.objects = earlier
    await fill(b.db, 45, keys)
    await b.db.snapshot()
    await b.db.gc(keep_history=0)
    world.bucket.objects.clear()
    lose_footprints(b)
    assert (await recover_to(b, NEW, output_from=BACKUP, dry_run=True)).abandoned_commit == 6
    await require_asking_first(world, b)


@pytest.mark.parametrize("discard", [False, True])
@pytest.mark.parametrize("live", [NEW, f"{NEW}-next"])
@virtual
async def test_a_backup_shows_that_the_store_is_live_elsewhere(world, live, discard):
    a, stale = await idle(world, "a", "stale")
    await fill(a.db, 5)
    await a.db.move(NEW)
    await (db := (await start_at(world, "b", NEW)).db).backup(BACKUP)
    if live != NEW:
        await db.move(live)
    world.bucket.objects.clear()
    with pytest.raises(NotLive, match=f"may still be live at {live}"):
        await recover_to(stale, THIRD, output_from=BACKUP, discard=discard)
    assert open_places(world) == [live]


@virtual
async def test_a_dry_run_with_a_rehearsals_backup_does_not_bring_its_records_into_the_store(world):
    real, drill = await idle(world, "real", "drill")
    await drill.db.put("k", "real")
    before = await records(real.db)
    await recover_to(drill, NEW, force=True)
    db = (await start_at(world, "drill", NEW, follow=False)).db
    await db.put("k", "drill")
    await db.backup(BACKUP)
    await recover_to(real, THIRD, output_from=BACKUP, force=True, dry_run=True)
    assert await kept_records(real) == before
    with pytest.raises(Conflict, match="healthy"):
        await recover_to(real, None)
