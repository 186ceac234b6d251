"""Files go wherever the store does, and erased ones stay nowhere."""

import asyncio
import io
import json
from pathlib import Path

import pytest
from support.file_stage import (
    OTHER,
    SECRET,
    TUNING,
    erase,
    fetched,
    holds_secret,
    put,
    recover_from_before_a_collection,
)
from support.places import BACKUP, FAR, HOME, NEW, recover_to, start_at
from support.upkeep import fill, recover, standing_still

from bucketlog import Conflict, Unavailable, Unfinished
from bucketlog.protocol.names import FILES
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@pytest.mark.parametrize("errand", ["backup", "move"])
@virtual
async def test_a_copy_has_the_files_of_its_whole_history(errand):
    with World(tuning=TUNING) as world:
        db = (await world.start("a", follow=False)).db
        await put(db, "in a base", OTHER)
        await erase(db)
        replaced = await put(db, "f", SECRET)
        await fill(db, 20)
        await put(db, "f", b"in head")
        await getattr(db, errand)(NEW)
        for key in world.bucket.keys(FILES):
            world.bucket.delete(key)
        there = (await start_at(world, "b", NEW, follow=False)).db
        assert (await fetched(there, "in a base"), await fetched(there, "f")) == (OTHER, b"in head")
        assert await fetched(there, "f", at=replaced) == SECRET


@virtual
async def test_a_backup_keeps_an_erased_file_until_it_is_told_to_follow():
    with World(tuning=TUNING) as world:
        db, backup = (await world.start("a", follow=False)).db, world.bucket.place(BACKUP)
        await put(db, "kept", OTHER)
        await put(db, "f", SECRET)
        await db.backup(BACKUP)
        await db.delete("f")
        await erase(db)
        with pytest.raises(Unfinished):
            await db.backup(BACKUP)
        assert holds_secret(backup)
        await db.backup(BACKUP, follow_erasures=True)
        assert backup.keys(FILES) == world.bucket.keys(FILES) and not holds_secret(backup)


@virtual
async def test_a_lost_file_stops_a_move_and_is_all_that_a_backup_lacks():
    with World(tuning=TUNING) as world:
        db = (await world.start("a", follow=False)).db
        await put(db, "lost", b"small")
        world.bucket.delete(*world.bucket.keys(FILES))
        await put(db, "f", SECRET)
        with pytest.raises(Unavailable, match="not all files"):
            await db.backup(BACKUP)
        assert await fetched((await start_at(world, "b", BACKUP, follow=False)).db, "f") == SECRET
        with pytest.raises(Unavailable, match="delete or replace its record"):
            await db.move(NEW)
        await db.delete("lost")
        await erase(db)
        await db.move(NEW)
        assert await fetched(db, "f") == SECRET


@virtual
async def test_a_move_takes_a_file_that_is_saved_meanwhile_and_drops_one_that_is_erased():
    with World(tuning=TUNING) as world:
        a, b, new = await world.start("a", follow=False), await world.start("b", follow=False), world.bucket.place(NEW)
        await put(a.db, "erased", SECRET)
        hold = world.bucket.inject("hold", "PUT", "head", client="a", when=lambda _: holds_secret(new), count=1, skip=1)
        moving = a.spawn(a.db.move(NEW))
        await hold.reached()
        with standing_still(a):
            await b.run(b.db.delete("erased"))
            await b.run(erase(b.db))
            await b.run(put(b.db, "f", OTHER))
        hold.release()
        await moving
        assert await fetched(a.db, "f") == OTHER
        assert not holds_secret(new)


@pytest.mark.parametrize("source", ["own place", "place that lost its head", "backup on another server"])
@virtual
async def test_a_recovered_store_has_its_files(source):
    with World(tuning=TUNING) as world:
        a, endpoint = await world.start("a", follow=False), FAR if "server" in source else None
        await put(a.db, "old", OTHER)
        await erase(a.db)
        await put(a.db, "f", SECRET)
        if endpoint:
            await a.db.backup(BACKUP, endpoint=endpoint)
            a = await start_at(world, "b", BACKUP, endpoint, follow=False)
            world.bucket.objects.clear()
        else:
            world.bucket.delete("head")
        report = await (recover(a) if source == "own place" else recover_to(a, NEW, force=bool(endpoint)))
        assert "files" not in report.finding
        db = (await start_at(world, "c", HOME if source == "own place" else NEW, endpoint)).db
        await erase(db)
        assert (await fetched(db, "old"), await fetched(db, "f")) == (OTHER, SECRET)


@virtual
async def test_a_recovery_names_the_files_that_a_rollback_took_and_deletes_those_that_it_brought_back():
    with World(tuning=TUNING) as world:
        a = await world.start("a", follow=False)
        await put(a.db, "kept", OTHER)
        await put(a.db, "erased", SECRET)
        before = dict(world.bucket.objects)
        await a.db.delete("erased")
        await erase(a.db)
        await put(a.db, "replaced", b"gone, but not needed")
        await a.db.put("replaced", 1)
        await put(a.db, "new", b"gone")
        world.bucket.objects = before
        assert "1 of the files were not found, such as 'new'" in (await recover(a, dry_run=True)).finding
        await recover(a)
        assert not holds_secret(world.bucket)
        db = (await world.start("b", follow=False)).db
        await db.gc()
        assert await fetched(db, "kept") == OTHER
        with pytest.raises(Unavailable, match="not found"):
            await fetched(db, "new")


@virtual
async def test_a_collector_from_before_a_recovery_deletes_none_of_its_files():
    with World(tuning=TUNING) as world:
        hold = world.bucket.inject("hold_reply", "DELETE", "lineages/", client="b", count=1)
        assert await recover_from_before_a_collection(world, hold) == SECRET


@virtual
async def test_a_reader_follows_a_move_that_only_its_neighbour_has_seen():
    with World(tuning=TUNING) as world:
        a, b = await world.start("a", follow=False), await world.start("b", follow=False, max_staleness=None)
        await a.db.move(NEW)
        await put(a.db, "f", OTHER)
        await (await b.machine.new_node().open(follow=False)).sync()
        await b.db.get_file("f", stream := io.BytesIO())
        assert stream.getvalue() == OTHER


@pytest.mark.parametrize("endpoint", [None, FAR])
@virtual
async def test_a_retirement_leaves_no_file_only_at_the_old_place(endpoint):
    """The failover has the record of a file that was out of its reach, and later ones are stranded."""
    with World(tuning=TUNING) as world:
        old = await world.start("old", follow=False)
        await put(old.db, "unreached", SECRET)
        ahead = await world.start("ahead", follow=False)
        unreached = {key: world.bucket.read(key) for key in world.bucket.keys(FILES)}
        for key in unreached:
            world.bucket.delete(key)
        await recover_to(ahead, NEW, endpoint=endpoint, force=True, failover=True)
        await put(old.db, "lost", b"which must not keep the place open")
        world.bucket.delete(*world.bucket.keys(FILES))
        for key, data in unreached.items():
            world.bucket.write(key, data)
        await put(old.db, "stranded", OTHER)
        await old.db.patch("unreached", {"label": 1})

        new = (await start_at(world, "new", NEW, endpoint, follow=False)).db
        done = await new.retire(HOME, endpoint=endpoint and world.bucket.endpoint)
        for key in world.bucket.keys(FILES):
            world.bucket.delete(key)
        assert await fetched(new, "unreached") == SECRET
        values = {it["key"]: it["value"] for it in map(json.loads, Path(done.file).read_text().splitlines())}
        saved = {path.name: path.read_bytes() for path in Path(done.files_folder).iterdir()}
        assert saved == {values["stranded"]["$file"]["id"]: OTHER}


@virtual
async def test_an_erasures_second_pass_takes_a_late_piece_from_among_what_a_recovery_spares():
    with World(tuning=TUNING) as world:
        a = await world.start("a", follow=False)
        await put(a.db, "kept", OTHER)
        await put(a.db, "deleted later", b"which is no part of the erasure")
        with pytest.raises(Conflict):
            await put(a.db, "kept", SECRET, if_absent=True)
        pieces = {key: world.bucket.read(key) for key in world.bucket.keys(FILES)}
        await erase(a.db)
        kept = world.bucket.keys(FILES)
        await a.db.delete("deleted later")
        for key in pieces.keys() - kept:  # as requests that were given up may land late
            world.bucket.write(key, pieces[key])
        world.bucket.delete("head")
        await recover(a)
        await asyncio.sleep(20 * 60)
        db = (await world.start("b", follow=False)).db
        await db.gc()
        assert (await db.status()).second_pass_at is None
        assert world.bucket.keys(FILES) == kept and not holds_secret(world.bucket)
