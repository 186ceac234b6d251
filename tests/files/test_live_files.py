"""Collection deletes the bytes of every file that the history has let go, and of no other."""

import asyncio

import pytest
from msgspec.structs import replace
from support.file_stage import OTHER, SECRET, TUNING, erase, fetched, holds_secret, on_disk, put
from support.upkeep import at_amazon, bulk_import, fill, head_of, standing_still

from bucketlog import Conflict, HistoryGone, InvalidInput, Unavailable, Unfinished
from bucketlog.protocol.names import FILES, LINEAGES
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


async def drop_history_up_to_now(db):
    """As time does. Unlike an erasure, it refuses no revert by itself."""
    await db.put("later", 1)
    await db.snapshot(full=True)
    await asyncio.sleep(20)
    await db.put("later", 2)
    await db.gc(keep_history=5)


@pytest.mark.parametrize("ending", ["delete", "prefix", "put", "file", "rewind", "revert", "expiry"])
@virtual
async def test_an_erasure_takes_an_ended_file_and_leaves_the_rest(ending):
    with World(tuning=TUNING) as world:
        db = (await world.start("a", follow=False)).db
        kept, doomed = await put(db, "kept", OTHER), await put(db, "old/f", SECRET)
        await db.snapshot()

        async def expire():
            (config := world.folder / "keep.toml").write_text('[prefixes."old/"]\nkeep = "10s"\n')
            await db.apply(config=config, allow_expiry=True)
            await asyncio.sleep(20)
            await db.gc(by_dates=True)

        await {
            "delete": lambda: db.delete("old/f"),
            "prefix": lambda: db.delete_prefix("old/"),
            "put": lambda: db.put("old/f", 1),
            "file": lambda: put(db, "old/f", b""),
            "rewind": lambda: db.rewind(kept),
            "revert": lambda: db.revert(doomed),
            "expiry": expire,
        }[ending]()
        await db.gc()
        assert await fetched(db, "old/f", at=doomed) == SECRET
        await erase(db)
        assert not holds_secret(world.bucket)
        assert await fetched(db, "kept") == OTHER
        await db.verify(bucket=True)


@pytest.mark.parametrize("later_commits", [0, 80])
@virtual
async def test_a_file_that_only_a_round_names_is_live(later_commits):
    """Its name is from before the history, and the round is in `head` or in a merged segment."""
    with at_amazon(tuning=replace(TUNING, collect_grace_s=0)) as world:
        db = (await world.start("a", follow=False)).db
        await put(db, "f", SECRET)
        deletion = (await db.delete("f")).commit
        await db.snapshot(full=True)
        await asyncio.sleep(100)
        reverted = (await db.revert(deletion)).commit
        await db.delete("f")
        await fill(db, later_commits)
        await db.keep_up()
        await db.gc(keep_history=90)
        assert head_of(world).index.snapshots[0].commit == deletion
        assert await fetched(db, "f", at=reverted) == SECRET
        await drop_history_up_to_now(db)
        assert not holds_secret(world.bucket)


@virtual
async def test_a_file_that_only_an_import_carries_is_live():
    with at_amazon(tuning=TUNING) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        hold = world.bucket.inject("hold", "PUT", client="a", when=lambda key: "/snapshots/" in key, count=1)
        importing = a.spawn(bulk_import(a.db, {"imported": 1}))
        await hold.reached()
        await b.run(put(b.db, "f", SECRET))
        hold.release()
        imported = await importing
        await asyncio.sleep(20)
        await b.db.sync()
        await b.db.delete("f")
        await b.db.gc(keep_history=5)
        assert head_of(world).index.snapshots[0].commit == imported
        assert head_of(world).index.file_floor > 0
        assert await fetched(b.db, "f", at=imported) == SECRET


@pytest.mark.parametrize("overtaken_by", ["nothing", "history"])
@pytest.mark.parametrize("errand", ["revert", "revert by field", "rewind"])
@virtual
async def test_a_file_is_put_back_only_while_the_history_holds_it(errand, overtaken_by):
    with at_amazon(tuning=TUNING) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        stored, mistake = await put(a.db, "f", SECRET), (await a.db.put("f", 1)).commit
        await b.db.snapshot(full=True)
        await asyncio.sleep(20)
        await a.db.put("later", 1)
        await asyncio.sleep(1)
        hold = world.bucket.inject("hold", "PUT", LINEAGES if errand == "rewind" else "head", client="a", count=1)
        undoing = a.spawn(
            a.db.rewind(stored) if errand == "rewind" else a.db.revert(mistake, by_field="field" in errand)
        )
        await hold.reached()
        if overtaken_by == "history":
            with standing_still(a):
                await b.run(b.db.gc(keep_history=5))
            assert not holds_secret(world.bucket)
        hold.release()
        if overtaken_by == "history":
            with pytest.raises(HistoryGone):
                await undoing
        else:
            await undoing
        await erase(b.db)
        assert (await fetched(b.db, "f") == SECRET) if overtaken_by == "nothing" else (await b.db.get("f")).value == 1


@virtual
async def test_a_revert_by_field_never_mixes_two_files():
    with World(tuning=TUNING) as world:
        db = (await world.start("a")).db
        await put(db, "f", SECRET)
        bad = await put(db, "f", b"bad")
        await db.patch("f", {"label": 1})
        await db.revert(bad, by_field=True)
        assert (await fetched(db, "f"), (await db.get("f")).value["label"]) == (SECRET, 1)
        bad = await put(db, "f", b"bad")
        await put(db, "f", b"new")
        await db.revert(bad, by_field=True)
        assert await fetched(db, "f") == b"new"


@pytest.mark.parametrize(("meanwhile", "uploads"), [("floor", 1), ("erasure", 2), ("move", 2)])
@virtual
async def test_a_paused_upload_lands_whole(meanwhile, uploads):
    with World(tuning=TUNING) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        await fill(b.db, 3)
        hold = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        writing = a.spawn(a.db.put_file("f", on_disk(world, SECRET)))
        await hold.reached()
        began_at = head_of(world).position.round
        with standing_still(a):
            await b.run(fill(b.db, 3))
            await asyncio.sleep(2 * 3600)
            await b.run(
                {"floor": b.db.gc, "erasure": lambda: erase(b.db), "move": lambda: b.db.move("s3://virtual/new")}[
                    meanwhile
                ]()
            )
            assert meanwhile == "move" or head_of(world).index.floor > began_at
        hold.release()
        await writing
        assert await fetched(b.db, "f") == SECRET
        assert (
            sum(it.method == "PUT" and FILES in it.key and it.key.endswith(".0") for it in world.bucket.requests)
            == uploads
        )


@virtual
async def test_an_upload_that_every_history_is_too_short_for_gives_up():
    with World(tuning=TUNING) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        hold = world.bucket.inject("hold", "PUT", FILES)
        writing = a.spawn(a.db.put_file("f", on_disk(world, b"small")))
        for _ in range(3):
            await hold.reached()
            with standing_still(a):
                await b.run(fill(b.db, 2))
                await b.run(erase(b.db))
            hold.release()
        with pytest.raises(Unavailable, match="keep more history"):
            await writing
        await erase(b.db)
        assert not world.bucket.keys(FILES)


@pytest.mark.parametrize("fault", ["missing", "stuck_bit", "short_body", "damage"])
@virtual
async def test_no_file_is_deleted_if_a_list_cannot_be_read(fault):
    with World(tuning=TUNING) as world:
        db, bucket = (await world.start("a", follow=False)).db, world.bucket
        await put(db, "f", SECRET)
        await erase(db)
        [part] = [
            key
            for key in bucket.keys(LINEAGES)
            if "/parts/" in key and bucket.keys(FILES)[0][-34:-2].encode() in bucket.read(key)
        ]
        if fault == "damage":
            bucket.write(part, bytes(len(bucket.read(part))))
        else:
            bucket.inject(fault, "GET", part)
        await asyncio.gather(db.gc(), return_exceptions=True)
        bucket.heal()
        assert await fetched(db, "f") == SECRET


@virtual
async def test_a_collector_on_demand_reads_only_the_lists():
    with World(tuning=replace(TUNING, part_records=100)) as world:
        a = await world.start("a", follow=False)
        await bulk_import(a.db, {f"k/{n:04d}": n for n in range(2000)})
        for key in "k/0500/log", "k/1500/log":
            await put(a.db, key, OTHER)
        await erase(a.db)
        await (b := world.machine("b").new_node()).join(on_demand=True)
        db = await b.open(follow=False)
        await db.gc(dry_run=True)
        before = len(world.bucket.requests)
        await db.gc(dry_run=True)
        assert sum("/parts/" in sent.key for sent in world.bucket.requests[before:]) == 2


@virtual
async def test_a_listing_of_the_log_stops_at_the_files():
    with World(tuning=TUNING) as world:
        db = (await world.start("a", follow=False)).db
        await put(db, "f", SECRET * 30)
        world.bucket.page_keys = 5
        listed = {entry.key for entry in await db._checkout.client.whole_listing(LINEAGES)}
        assert listed >= set(world.bucket.keys(LINEAGES)) - set(world.bucket.keys(FILES))
        assert sum(key.startswith(FILES) for key in listed) <= 5
        await db.delete("f")
        await erase(db)
        assert not world.bucket.keys(FILES)


@pytest.mark.parametrize("is_in_a_base", [False, True])
@virtual
async def test_upkeep_deletes_an_ended_file_however_short_the_log(is_in_a_base):
    with at_amazon(tuning=TUNING) as world:
        db = (await world.start("a", follow=False)).db
        await put(db, "f", SECRET)
        if is_in_a_base:
            await erase(db)
        await db.delete("f")
        for day in range(1, 19):
            world.bucket.clock_error_s = world.machine("a").clock.wall_error_s = day * 86400
            db = (await world.start("a", follow=False)).db
            await db.put("day", day)
            await db.keep_up()
            await db.close()
            assert day > 14 or holds_secret(world.bucket)
        assert not holds_secret(world.bucket)


@virtual
async def test_an_upload_that_starts_again_saves_no_other_bytes():
    with World(tuning=TUNING) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False)
        hold = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        writing = a.spawn(a.db.put_file("f", path := on_disk(world, SECRET)))
        await hold.reached()
        path.write_bytes(b"the start of the next build")
        with standing_still(a):
            await b.run(fill(b.db, 3))
            await b.run(erase(b.db))
        hold.release()
        with pytest.raises(InvalidInput, match="changed"):
            await writing
        assert await fetched(b.db, "f") is None


@pytest.mark.parametrize("layered_least_bytes", [0, 1 << 30])
@virtual
async def test_an_erasure_takes_a_refused_upload_though_nothing_was_committed_since_the_snapshot(layered_least_bytes):
    with World(tuning=replace(TUNING, layered_least_bytes=layered_least_bytes)) as world:
        db = (await world.start("a", follow=False)).db
        await put(db, "f", OTHER)
        await db.snapshot(full=True)
        with pytest.raises(Conflict):
            await put(db, "f", SECRET, if_absent=True)
        await erase(db)
        assert not holds_secret(world.bucket)
        assert await fetched(db, "f") == OTHER


@virtual
async def test_an_erasure_that_cannot_tell_which_files_are_live_fails():
    with World(tuning=TUNING) as world:
        db, bucket = (await world.start("a", follow=False)).db, world.bucket
        await put(db, "kept", OTHER)
        await put(db, "f", SECRET)
        await db.delete("f")
        await db.snapshot(full=True)
        for part in [key for key in bucket.keys(LINEAGES) if "/parts/" in key]:
            bucket.write(part, bytes(len(bucket.read(part))))
        with pytest.raises(Unfinished, match="snapshot --full"):
            await db.gc(keep_history=0)
        await db.snapshot(full=True)
        await db.gc(keep_history=0)
        assert not holds_secret(bucket)
        assert await fetched(db, "kept") == OTHER
