"""A checkout whose folder is damaged, half copied or deleted loses no record, and shows none to others."""

import io
import os
import re
import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from support.spares import roll_back_unnoticed
from support.upkeep import ON_REQUEST, bulk_import, fill, records

from bucketlog import DiskError, Diverged, Error, JoinRefused, NotRestored
from bucketlog.api.database import checkout_of
from bucketlog.local.folder import read_membership
from bucketlog.local.state_file import Change, StateFile
from bucketlog.places.residence import Residence
from bucketlog_lab.simulation import VirtualBucket, virtual
from bucketlog_lab.simulation.world import World


async def two_checkouts(world):
    """The second was restored from a snapshot, and is closed."""
    a = await world.start("a", follow=False)
    await fill(a.db, 30)
    await a.db.snapshot()
    await (b := await world.start("b", follow=False)).db.close()
    return a, b, b.machine.path / ".bucketlog"


def tables_in(folder):
    return {path: path.read_bytes() for path in folder.glob("shelves/*/*") if path.name != "list"}


@pytest.mark.parametrize("command", ["join", "init"])
@virtual
async def test_records_whose_state_has_gone_back_to_before_its_first_position_are_kept(command):
    with World(tuning=ON_REQUEST) as world:
        _, b, folder = await two_checkouts(world)
        (log := folder / "state/log").unlink()
        StateFile(log, b.env).install([Change(b"never restored")], lambda: True)
        tables, world.bucket = tables_in(folder), VirtualBucket(1)
        if command == "join":
            await world.start("other")
        with pytest.raises(JoinRefused):
            await getattr(b.machine.new_node(), command)()
        assert tables_in(folder) == tables != {}


@pytest.mark.parametrize("lacking", ["shelves/*/list", "shelves/*/*[!t]"])
@virtual
async def test_a_clone_that_lacks_the_files_which_its_state_names_joins(lacking):
    with World(tuning=ON_REQUEST) as world:
        a, b, folder = await two_checkouts(world)
        next(folder.glob(lacking)).unlink()
        await b.machine.new_node().join()
        assert await records((await world.start("b")).db) == await records(a.db)


@virtual
async def test_a_clone_that_lacks_a_file_is_still_refused_if_the_log_lacks_its_writes():
    with World(tuning=ON_REQUEST) as world:
        _, b, folder = await two_checkouts(world)
        earlier = world.bucket.read("head")
        await (await world.start("b", follow=False)).db.put("precious", 1)
        world.bucket.write("head", earlier)
        next(iter(tables_in(folder))).unlink()
        tables = tables_in(folder)
        with pytest.raises(JoinRefused):
            await b.machine.new_node().join()
        assert tables_in(folder) == tables


@virtual
async def test_a_damaged_copy_that_history_has_passed_is_kept_and_catches_up():
    with World(tuning=ON_REQUEST) as world:
        a, _, folder = await two_checkouts(world)
        await fill(a.db, 40)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        for path, data in tables_in(folder).items():
            path.write_bytes(data[::-1])
        edited = set(tables_in(folder).values())
        assert await records((await world.start("b")).db) == await records(a.db)
        [kept] = folder.glob("kept/*/.bucketlog")
        assert set(tables_in(kept).values()) == edited


@pytest.mark.parametrize(
    "work",
    [
        lambda db: db.import_file(io.BytesIO(b'{"key": "k", "value": 1}\n'), "jsonl"),
        lambda db: Residence(checkout_of(db).client, checkout_of(db).folder).is_home(None),
        lambda db: checkout_of(db).env.offload(checkout_of(db).local.scratch),
        lambda db: db.put("k", 1),
        lambda db: db.sync(),
    ],
    ids=["import", "note", "scratch", "put", "sync"],
)
@virtual
async def test_a_checkout_that_is_deleted_while_it_is_open_stays_deleted(work):
    with World(tuning=ON_REQUEST) as world:
        _, _, folder = await two_checkouts(world)
        b = await world.start("b", follow=False)
        shutil.rmtree(folder)
        with suppress(Error):
            await work(b.db)
        await b.db.close()
        assert not folder.exists()


@pytest.mark.parametrize("is_finished", [False, True])
@virtual
async def test_a_gitignore_that_a_full_disk_left_empty_is_written_again(is_finished):
    with World() as world:
        await world.start("a")
        b = world.machine("b").new_node()
        (ignore := b.machine.path / ".bucketlog/.gitignore").parent.mkdir()
        if is_finished:
            await b.join()
        ignore.write_bytes(b"")
        await (b.open() if is_finished else b.join())
        assert ignore.read_text() == "*\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root")
@virtual
async def test_root_makes_no_file_in_another_users_checkout_that_its_owner_could_not_use():
    with World(tuning=ON_REQUEST) as world:
        a, b, folder = await two_checkouts(world)
        await bulk_import(a.db, {"imported": 1})
        for path in (paths := {folder, *folder.rglob("*")}):
            os.chown(path, 50001, 50001)
        for command in b.machine.new_node().join, b.machine.new_node().open:
            with pytest.raises(DiskError, match="sudo -u '#50001'"):
                await command()
        assert {folder, *folder.rglob("*")} == paths
        folder.chmod(0o2770)
        umask = os.umask(0o007)
        try:
            assert await records((await world.start("b")).db) == await records(a.db)
        finally:
            os.umask(umask)


@virtual
async def test_damage_to_a_copys_first_position_is_repaired():
    with World(tuning=ON_REQUEST) as world:
        a, _, folder = await two_checkouts(world)
        (log := folder / "state/log").write_bytes(log.read_bytes()[:200])
        assert await records((await world.start("b")).db) == await records(a.db)


@pytest.mark.skipif(not Path("/proc/locks").exists(), reason="it reads Linux's /proc")
@virtual
async def test_an_open_checkout_holds_no_lock_or_mapping_that_copying_it_could_undo():
    """Closing any descriptor of a file ends the process's POSIX locks on it."""
    with World() as world:
        a = await world.start("a")
        await a.db.put("k", 1), await a.db.get("k")
        assert str(a.machine.path) not in Path("/proc/self/maps").read_text()
        inodes = "|".join(str(path.stat().st_ino) for path in a.machine.path.rglob("*"))
        assert not re.search(rf"POSIX .* {os.getpid()} \w+:\w+:({inodes}) ", Path("/proc/locks").read_text())


@pytest.mark.parametrize("later_writes", [0, 10, 60])
@pytest.mark.parametrize("damaged_share", [0, 0.5])
@virtual
async def test_a_repair_does_not_replace_the_last_copy_of_writes_that_the_bucket_lost(damaged_share, later_writes):
    with World(tuning=ON_REQUEST) as world:
        a, _, folder = await two_checkouts(world)
        earlier, b = dict(world.bucket.objects), await world.start("b", follow=False)
        await fill(b.db, 10, prefix="lost")
        await b.db.close()
        world.bucket.objects.update(earlier)
        roll_back_unnoticed(world.bucket, earlier["head"].body)
        await fill(a.db, later_writes)
        data = bytearray((log := folder / "state/log").read_bytes())
        data[int(len(data) * damaged_share)] ^= 1
        log.write_bytes(data)
        with pytest.raises(Diverged):
            await (await world.start("b", follow=False)).db.get("lost/0000")
        assert log.read_bytes().startswith(data)


@virtual
async def test_a_note_of_its_store_with_any_bit_flipped_is_not_believed():
    with World(tuning=ON_REQUEST) as world:
        a, b, folder = await two_checkouts(world)
        sound = (note := folder / "store.json").read_bytes()
        for bit in range(8 * len(sound)):
            note.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
            with pytest.raises(NotRestored, match="is damaged"):
                await b.open()
        await b.join()
        assert await records(await b.open()) == await records(a.db)


def test_an_older_releases_note_is_believed_unless_its_id_is_damaged(tmp_path):
    for store_id, is_sound in ("0a" * 16, True), ("0!" * 16, False), ("0a0", False):
        (tmp_path / "store.json").write_text(f'{{"url":"s3://b/p","store_id":"{store_id}","is_joining":false}}')
        assert bool(read_membership(tmp_path)) is is_sound
