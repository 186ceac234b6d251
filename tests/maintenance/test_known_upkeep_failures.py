"""Failures that similar systems have had in snapshots, retention and collection."""

import asyncio
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace
from support.upkeep import (
    ON_REQUEST,
    Scribbler,
    bulk_import,
    fill,
    head_of,
    joined_records,
    kept_records,
    records,
    recover,
    spares_in,
)

from bucketlog import Conflict, Corrupt, Diverged, JoinRefused, NotRestored, OutcomeUnknown, Unavailable
from bucketlog.maintenance.merging import merge_segments
from bucketlog.protocol import names
from bucketlog.stored_log.spares import spares_of_unsealed
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


def roll_back(world, backup):
    world.bucket.objects.clear()
    world.bucket.objects.update(backup)


async def snapshot_and_collect(db, commits=30):
    await fill(db, commits)
    await db.snapshot()
    return await db.gc(keep_history=0)


@virtual
async def test_delta_rs_a_store_whose_early_commits_were_collected_still_exists():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        assert (await snapshot_and_collect(a.db)).objects
        before, newcomer = dict(world.bucket.objects), world.machine("new").new_node()
        with pytest.raises(JoinRefused):
            await newcomer.init()
        assert world.bucket.objects == before
        assert await joined_records(world) == await records(a.db) != {}


@pytest.mark.parametrize("bucket_commit", [45, 50, 55])
@virtual
async def test_litefs_the_same_number_with_a_different_history_is_never_spliced(bucket_commit):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        await fill(a.db, 40)
        backup = dict(world.bucket.objects)
        await fill(a.db, 10, prefix="lost")
        held = await records(a.db)
        roll_back(world, backup)
        b = await world.start("b", follow=False)
        await fill(b.db, bucket_commit - 40, prefix="other")
        other = await records(b.db)
        for node in a, await world.start("a", follow=False):
            for refused in node.db.sync(), node.db.put("k", 1), node.db.snapshot(), node.db.gc():
                with pytest.raises(Diverged):
                    await refused
        assert await kept_records(a) == held and head_of(world).position.commit == bucket_commit

        # Going back to the first history is a choice that is spelled out, and the second is kept where it was held.
        done = await recover(a, discard=True)
        assert done.abandoned_commit == bucket_commit and "DISCARDED" in done.finding
        assert await joined_records(world) == held
        with pytest.raises(Diverged):
            await b.db.sync()
        assert await kept_records(b) == other


@virtual
async def test_litefs_a_lineage_that_changes_during_a_replay():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b", follow=False)
        await fill(a.db, 20)
        expected = await records(a.db)
        await fill(a.db, 60, prefix="undone")
        hold = world.bucket.inject("hold", "GET", "lineages/", client="b", skip=2)
        syncing = b.spawn(b.db.sync())
        await hold.reached()
        saved = await a.db.rewind(20)
        await a.db.gc(keep_history=0)
        world.bucket.heal()
        hold.release()
        assert (await syncing).commit in (80, saved.commit + 1)  # the collection made a commit too
        assert await records(b.db) == expected and b.db.position.lineage == saved.lineage


@pytest.mark.parametrize("collects_first", [False, True])
@virtual
async def test_iceberg_a_snapshot_that_lands_after_its_timeout_has_all_its_objects(collects_first):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", timeout=4, follow=False), await world.start("b", follow=False)
        await fill(a.db, 30)
        hold = world.bucket.inject("hold", "PUT", "head", client="a")
        publishing = a.spawn(a.db.snapshot())
        await hold.reached()
        world.bucket.inject("missing", "GET", "head", client="a")
        with pytest.raises(OutcomeUnknown):
            await publishing
        if collects_first:
            await b.db.put("meanwhile", 1)
            assert (await b.db.gc(keep_history=0)).objects
        hold.release()
        world.bucket.heal()
        await asyncio.sleep(1)
        assert len(head_of(world).index.snapshots) == (1 if collects_first else 2)
        await b.db.gc(keep_history=0)
        await b.db.verify(bucket=True)
        assert await joined_records(world) == await records(a.db)


@pytest.mark.parametrize("pause", ["hold", "hold_reply"])
@virtual
async def test_slatedb_a_zombie_hears_saved_only_if_everyone_sees_its_write_once(pause):
    with World(tuning=ON_REQUEST) as world:
        a, b, reader = [await world.start(name, follow=False) for name in ("a", "b", "reader")]
        await fill(b.db, 5)
        await reader.db.sync()
        hold = world.bucket.inject(pause, "PUT", "head", client="a", count=1)
        writing = a.spawn(a.db.commit(add={"zombie": 1}))
        await hold.reached()
        a.pause()
        await snapshot_and_collect(b.db)
        hold.release()
        a.resume()
        saved = None
        with suppress(OutcomeUnknown):  # the history that would tell may be gone
            saved = await writing
        found = await joined_records(world)
        assert found == await records(reader.db) == await records(a.db)
        if saved:
            assert found["zombie"] == (1, saved.commit)
        else:
            assert found.get("zombie") == ((1, 6) if pause == "hold_reply" else None)


@pytest.mark.parametrize("writes_go_on", [False, True])
@virtual
async def test_litestream_a_restore_replans_when_retention_deletes_its_files(writes_go_on):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await bulk_import(a.db, {f"k/{n:04d}": "first" for n in range(400)})
        scribbler = Scribbler(a, "w/", keys=30) if writes_go_on else None
        joiner = world.machine("joiner").new_node()
        hold = world.bucket.inject("hold", "GET", client="joiner", skip=5, when=lambda key: "/parts/" in key)
        joining = joiner.spawn(joiner.join())
        await hold.reached()
        joiner.pause()
        for value in "second", "third":
            await a.db.commit(put={f"k/{n:04d}": value for n in range(400)})
            await a.db.snapshot()
            assert (await a.db.gc(keep_history=0)).objects >= 20
            with pytest.raises(NotRestored):
                await kept_records(joiner)
        world.bucket.heal()
        hold.release()
        joiner.resume()
        await joining
        assert {value for key, (value, _) in (await kept_records(joiner)).items() if key < "w"} == {"third"}
        if scribbler:
            await scribbler.stop()
        assert await records(await joiner.open()) == await records(a.db)


@pytest.mark.parametrize("fault", ["conflict", "internal", "lost_reply", "resent"])
@virtual
async def test_wal3_collectors_delete_nothing_unless_their_floor_is_committed(fault):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a", timeout=3, follow=False), await world.start("b", timeout=3, follow=False)
        await fill(a.db, 40)
        await a.db.snapshot()
        world.bucket.inject(fault, "PUT", "head")
        before = set(world.bucket.objects)
        await asyncio.gather(a.db.gc(keep_history=0), b.db.gc(keep_history=0), return_exceptions=True)
        assert head_of(world).index.floor or before <= set(world.bucket.objects)
        world.bucket.heal()
        await b.db.verify(bucket=True)
        await a.db.gc(keep_history=0)
        spares = [key for key in spares_in(world.bucket) if names.named_from(key, head_of(world).index.floor)]
        assert len(set(world.bucket.keys("lineages/")) - {*spares, *spares_of_unsealed(head_of(world))}) < 8
        assert await joined_records(world) == await records(a.db)


@pytest.mark.parametrize("mishap", ["crash", "pause"])
@virtual
async def test_wal3_upkeep_that_is_stopped_at_every_step_harms_nothing(mishap):
    with World(tuning=ON_REQUEST) as world:
        b = await world.start("b", follow=False)

        async def upkeep(db):
            with suppress(Conflict, OutcomeUnknown, Unavailable):
                await db.snapshot()
                await db.gc(keep_history=0)
                await fill(db, 12)
                await merge_segments(db._checkout, await db._checkout.head())

        for step in range(1000):
            await fill(b.db, 8)
            a = await world.start("a", follow=False)
            await a.db.sync()
            hold = world.bucket.inject("hold", client=a.name, skip=step, count=1)
            working, reached = a.spawn(upkeep(a.db)), asyncio.ensure_future(hold.reached())
            await asyncio.wait([working, reached], return_when=asyncio.FIRST_COMPLETED)
            if not reached.done():
                reached.cancel()
                break
            getattr(a, mishap)()
            await b.db.verify(bucket=True)
            await snapshot_and_collect(b.db, 5)
            hold.release()
            if mishap == "pause":
                a.resume()
                await working
                await a.db.close()
            await asyncio.sleep(1)
            await b.db.verify(bucket=True)
        assert step > 25
        assert await joined_records(world) == await records(b.db)


@pytest.mark.parametrize("fault", ["missing", "internal", "corrupt_body", "denied"])
@virtual
async def test_collection_never_decides_on_a_failed_read_of_a_manifest(fault):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", timeout=3, follow=False)
        await fill(a.db, 40)
        await a.db.snapshot()
        world.bucket.inject(fault, "GET", when=lambda key: "/snapshots/" in key)
        with pytest.raises((Unavailable, Corrupt)):
            await a.db.gc(keep_history=0)
        assert world.bucket.count("DELETE") == world.bucket.count("DELETE", "probe/")
        world.bucket.heal()
        await a.db.verify(bucket=True)


@virtual
async def test_wal_g_collection_reads_every_page_or_deletes_nothing():
    with World(tuning=ON_REQUEST) as world:
        a, random = await world.start("a", timeout=3, follow=False), Random(0)
        await fill(a.db, 40)
        await a.db.snapshot()
        early = replace(head_of(world).position, round=3)
        orphans = [names.new_object("segments", early, random) for _ in range(2500)]
        orphans += [names.new_post(3, random.randbytes(16), names.INBOX_SHARDS, random) for _ in range(1500)]
        for key in orphans:
            world.bucket.write(key, b"x")
        await asyncio.sleep(100)
        before = set(world.bucket.objects)
        world.bucket.inject("slow_down", "LIST", "lineages/", skip=1)
        with pytest.raises(Unavailable):
            await a.db.gc(keep_history=0)
        assert set(world.bucket.objects) >= before
        world.bucket.heal()
        world.bucket.inject("empty_page", "LIST", probability=0.3)
        world.bucket.inject("short_page", "LIST", probability=0.5)
        world.bucket.inject("slow_down", "LIST", skip=1, count=1)
        assert (await a.db.gc(keep_history=0)).objects > len(orphans)
        assert not set(orphans) & set(world.bucket.objects)
        assert await joined_records(world) == await records(a.db)
