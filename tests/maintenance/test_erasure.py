"""A record that was deleted, then snapshotted and collected, is nowhere: not in the bucket, a checkout or the cache."""

import asyncio
import os
import re
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
import zstandard
from upkeep_helpers import ON_REQUEST, bulk_import, fill, joined_records, records

import bucketlog
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World

SECRET = "hunter2-7f3a9c51"


def holds_secret(data):
    """As it stands, or in anything compressed within it."""
    pieces = [data]
    for start in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        with suppress(zstandard.ZstdError):
            pieces.append(zstandard.ZstdDecompressor().decompressobj().decompress(data[start.start() :]))
    return any(SECRET.encode() in piece for piece in pieces)


def files_with_secret(folder):
    return [path for path in folder.rglob("*") if path.is_file() and holds_secret(path.read_bytes())]


def objects_with_secret(world):
    return [key for key in world.bucket.keys("") if holds_secret(world.bucket.read(key))]


@pytest.mark.parametrize("later_writes", [0, 3, 45])
@pytest.mark.parametrize("written_as", ["put", "attachment", "import", "snapshotted"])
@virtual
async def test_a_collected_record_is_gone_from_the_bucket_and_from_every_checkout(written_as, later_writes):
    with World(tuning=ON_REQUEST) as world:
        a, follower, away = await world.start("a"), await world.start("follower"), await world.start("away")
        await fill(a.db, later_writes)
        if written_as == "import":
            await bulk_import(a.db, {"token": SECRET, **{f"i/{n}": n for n in range(50)}})
        else:
            await a.db.put("token", SECRET + " " * 5000 * (written_as == "attachment"))
        if written_as == "snapshotted":
            await a.db.snapshot()
        await away.db.sync()
        await away.db.close()
        await a.db.delete("token")
        await fill(a.db, later_writes)
        await a.db.snapshot()
        await fill(a.db, later_writes // 2)
        expected = await records(follower.db)
        assert objects_with_secret(world) and files_with_secret(away.machine.path)

        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == files_with_secret(a.machine.path) == []
        assert await a.db.log(key="token") == await follower.db.log(key="token", oldest_first=True) == []
        back = await world.start("away")
        await back.db.sync()
        await asyncio.sleep(60)
        assert files_with_secret(world.folder) == []
        for node in a, follower, back:
            assert await records(node.db) == expected
            assert not (await node.db.verify()).repaired
        assert await joined_records(world) == expected
        await a.db.verify(bucket=True)


@virtual
async def test_an_open_view_keeps_its_records_and_they_go_when_it_does():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        await bulk_import(a.db, {"token": SECRET, **{f"i/{n}": n for n in range(50)}})
        view = await a.db.view()
        await a.db.delete("token")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        assert view.get("token").value == SECRET
        del view
        await asyncio.sleep(90)
        assert files_with_secret(world.folder) == []


def test_short_lived_processes_erase_it_from_their_files_and_the_machines_cache(url, tmp_path):
    cache = Path(os.environ["XDG_CACHE_HOME"])
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.commit(put={"token": SECRET, "other": 1})
        db.snapshot()
    bucketlog.join(url, tmp_path / "b")
    assert files_with_secret(cache)
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.delete("token")
        db.snapshot()
        db.gc(keep_history=0)
    with bucketlog.open(tmp_path / "b", follow=False) as db:
        assert db.sync().commit == 3 and db.get("other").value == 1
    assert files_with_secret(tmp_path) == files_with_secret(cache) == []


def test_what_a_short_command_leaves_of_a_large_copy_is_erased_by_a_later_sync(url, tmp_path, monkeypatch):
    monkeypatch.setattr("bucketlog.local.compaction._QUICK_FOLD_BYTES", 0)
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.commit(put={"token": SECRET, "other": 1})
        db.snapshot()
        bucketlog.join(url, tmp_path / "b")
        db.delete("token")
        with bucketlog.open(tmp_path / "b", follow=False) as other:
            other.sync()
        db.snapshot()
        db.gc(keep_history=0)
    with bucketlog.open(tmp_path / "b", follow=False) as db:
        db.sync()
    assert files_with_secret(tmp_path / "b")
    subprocess.run([sys.executable, "-m", "bucketlog", "sync"], cwd=tmp_path / "b", check=True)  # it gets only a 304
    assert files_with_secret(tmp_path) == []


@virtual
async def test_reading_the_past_and_outlining_it_leave_no_copy():
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        mistake = await bulk_import(a.db, {SECRET: SECRET, **{f"i/{n}": n for n in range(50)}})
        await a.db.put(SECRET, SECRET + " " * 5000)
        await fill(a.db, 60)
        await a.db.delete(SECRET)
        await a.db.keep_up()
        await a.db.snapshot()
        for node in a, b:
            assert (await node.db.get_at(SECRET, mistake)).value == SECRET
        assert any(key.endswith(".outline") for key in objects_with_secret(world))

        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == files_with_secret(a.machine.path) == []
        await asyncio.sleep(60)
        assert files_with_secret(world.folder) == []


@pytest.mark.parametrize("keep_history, age_s, stays", [(None, 5, True), (None, 65, False), (0, 0, False)])
@virtual
async def test_the_bell_goes_once_it_is_old_or_the_history_does(keep_history, age_s, stays):
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a")
        world.bucket.write("inbox/bell", SECRET.encode())
        await asyncio.sleep(age_s)
        await a.db.gc(keep_history=keep_history)
        assert objects_with_secret(world) == ["inbox/bell"] * stays
