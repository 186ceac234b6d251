"""A record that was deleted, then snapshotted and collected, is nowhere: not in the bucket, a checkout or the cache."""

import asyncio
import gc
import io
import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace
from support.erasures import SECRET, files_with_secret, objects_with_secret
from support.upkeep import ON_REQUEST, bulk_import, fill, head_of, joined_records, records

import bucketlog
from bucketlog.environment import Environment
from bucketlog.local.compaction import Compactor
from bucketlog.local.machine_cache import machine_cache
from bucketlog.protocol import names
from bucketlog.protocol.head import HeadHeader
from bucketlog.tasks import stop
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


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
        for db, oldest_first in (a.db, False), (follower.db, True):
            for key in "token", "never written":
                with pytest.raises(bucketlog.HistoryGone):
                    await anext(db.log(key=key, oldest_first=oldest_first))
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
    monkeypatch.setenv("BUCKETLOG_CACHE", "off")  # or it would take its neighbour's fold at once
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


def test_sync_erases_though_a_stopped_neighbour_has_the_turn_to_fold(url, tmp_path):
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.commit(put={"token": SECRET, "other": 1})
        db.snapshot()
    bucketlog.join(url, tmp_path / "b")
    with patch.dict(os.environ, BUCKETLOG_CACHE="off"), bucketlog.open(tmp_path / "a", follow=False) as db:
        db.delete("token")
        with bucketlog.open(tmp_path / "b", follow=False) as other:
            other.sync()
        db.snapshot()
        db.gc(keep_history=0)
    assert files_with_secret(tmp_path / "b")
    with closing(machine_cache(Environment(), tmp_path / "b").claim("fold")):
        subprocess.run([sys.executable, "-m", "bucketlog", "sync"], cwd=tmp_path / "b", check=True)
    assert files_with_secret(tmp_path / "b") == []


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


async def deleted_and_snapshotted(world):
    a = await world.start("a", follow=False)
    await a.db.put("token", SECRET)
    await a.db.delete("token")
    await a.db.snapshot()
    return a


@pytest.mark.parametrize("snapshot_first", [False, True])
@virtual
async def test_a_value_that_is_deleted_during_an_import_is_erased(snapshot_first):
    with World(tuning=ON_REQUEST) as world:
        a, b = await world.start("a"), await world.start("b")
        await a.db.put("token", SECRET)
        upload = world.bucket.inject("hold", "PUT", "lineages/", client=b.name, when=lambda key: "/parts/" in key)
        importing = b.spawn(bulk_import(b.db, {f"i/{n}": n for n in range(50)}))
        await upload.reached()
        await a.db.delete("token")
        if snapshot_first:
            await a.db.snapshot()
        world.bucket.heal()
        await importing
        if not snapshot_first:
            await a.db.snapshot()
        last = await a.db.put("later", 1)

        plan = await a.db.gc(keep_history=0, dry_run=True)
        assert (await a.db.gc(keep_history=0)).oldest_commit == plan.oldest_commit <= last.commit
        assert objects_with_secret(world) == files_with_secret(a.machine.path) == []
        assert len(await joined_records(world)) == 51


@virtual
async def test_a_crowd_of_writers_does_not_keep_a_post_from_being_erased():
    with World(tuning=ON_REQUEST) as world:
        a = await world.start("a", follow=False)
        world.bucket.write(names.new_post(head_of(world).position.round, bytes(16), 1, Random(0)), SECRET.encode())
        await fill(a.db, 3)
        await a.db.snapshot()
        with patch.object(HeadHeader, "is_crowded", return_value=True):
            await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == []


@pytest.mark.parametrize("folder", ["inbox/", "lineages/"])
@virtual
async def test_a_listing_that_stops_short_does_not_keep_an_object_from_being_erased(folder):
    for skip in range(4):
        with World(tuning=ON_REQUEST) as world:
            a = await world.start("a", follow=False)
            await a.db.put("token", SECRET + " " * 5000)
            await a.db.delete("token")
            await a.db.snapshot()
            world.bucket.write("inbox/bell", SECRET.encode())
            world.bucket.inject("false_end", "LIST", folder, skip=skip, count=1)
            await a.db.gc(keep_history=0)
            assert objects_with_secret(world) == []


@virtual
async def test_an_erasure_outlasts_a_ring_that_the_server_applies_late():
    with World() as world:
        a, b = await world.start("a"), await world.start("b")
        swap = world.bucket.inject("hold", "PUT", "head", client="a", count=1)
        ring = world.bucket.inject("hold", "PUT", "inbox/bell", count=1)
        writing = a.spawn(a.db.put("token", SECRET))
        await swap.reached()
        await b.run(b.db.put("other", 1))
        swap.release()
        await ring.reached()
        await writing
        await a.run(a.db.delete("token"))
        await a.run(a.db.snapshot())
        await a.run(a.db.gc(keep_history=0))
        ring.release()
        assert world.bucket.read("inbox/bell") and objects_with_secret(world) == []


@virtual
async def test_a_ring_that_lands_just_after_the_bell_is_deleted_is_erased_too():
    with World(tuning=ON_REQUEST) as world:
        a = await deleted_and_snapshotted(world)
        world.bucket.write("inbox/bell", b"an earlier ring")

        def ring_late(key):
            if key == "inbox/bell":
                world.bucket.on_delete = None
                asyncio.get_running_loop().call_soon(world.bucket.write, key, SECRET.encode())

        world.bucket.on_delete = ring_late
        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == []


@pytest.mark.parametrize("is_damaged", [False, True])
@virtual
async def test_an_erasure_that_cannot_cut_the_oldest_segment_says_so(is_damaged):
    with World(tuning=replace(ON_REQUEST, seal_bytes=3000, inline_max_bytes=3000)) as world:
        a = await deleted_and_snapshotted(world)
        await fill(a.db, 60)
        index = head_of(world).index
        first = index.segments[0]
        assert first.first_round <= index.snapshots[-1].position.round < first.last_round
        if is_damaged:
            world.bucket.write(first.key, world.bucket.read(first.key)[:-1])
        else:
            world.bucket.inject("missing", "GET", first.key)
            world.bucket.inject("false_end", "LIST", first.key)
        with pytest.raises(bucketlog.Unfinished, match="bucketlog snapshot"):
            await a.db.gc(keep_history=0)
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        assert objects_with_secret(world) == []


async def joined_with_the_secret(world):
    a = await world.start("a", follow=False)
    await a.db.commit(put={"token": SECRET, "other": 1} | {f"k{n}": str(n**9) for n in range(3000)})
    await a.db.snapshot()
    b = await world.start("b", follow=False)
    assert files_with_secret(b.machine.path)
    return b


@virtual
async def test_an_erasure_reaches_a_checkout_that_an_idle_program_has_open():
    with World() as world:
        idle = await joined_with_the_secret(world)
        await idle.db.get("other")
        b = await world.start("b", follow=False)
        await b.db.delete("token")
        await b.db.snapshot()
        await b.db.gc(keep_history=0)
        await asyncio.sleep(60)
        await b.db.sync()
        await b.db.close()
        assert files_with_secret(b.machine.path) == []


@virtual
async def test_an_erasure_needs_only_the_copys_size_free_and_says_so_if_it_lacks_that():
    with World() as world:
        b = await joined_with_the_secret(world)
        size = (await b.db.status()).bucket.snapshot_bytes
        await b.db.delete("token")
        await b.db.snapshot()
        b.machine.set_free_bytes(size // 2)
        with pytest.raises(bucketlog.Unfinished, match="lacks the room"):
            await b.db.gc(keep_history=0)
        b.machine.set_free_bytes(size * 3 // 2)
        await b.db.gc(keep_history=0)
        assert files_with_secret(b.machine.path) == []


def test_an_idle_forked_worker_keeps_no_erased_record(url, tmp_path):
    bucketlog.init(url, tmp_path / "a")
    with bucketlog.open(tmp_path / "a", follow=False) as db:
        db.commit(put={"token": SECRET, "other": 1})
        db.snapshot()
    bucketlog.join(url, tmp_path / "b")
    program = """
import multiprocessing, bucketlog
with bucketlog.open(follow=False) as db:
    db.get("other")
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(int)
        db.delete("token")
        db.snapshot()
        db.gc(keep_history=0)
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path / "b", check=True)
    assert files_with_secret(tmp_path / "b") == []


@pytest.mark.parametrize("importer", ["a", "b"])
@virtual
async def test_what_an_interrupted_import_left_is_erased_too(importer):
    with World(tuning=replace(ON_REQUEST, import_commit_bytes=0, import_commit_share=0, import_chunk_lines=2)) as world:
        nodes = {name: await world.start(name) for name in "ab"}
        a, node = nodes["a"], nodes[importer]
        await a.db.put("i/token", SECRET)
        upload = world.bucket.inject("hold", "PUT", "lineages/", when=lambda key: "/parts/" in key)
        lines = b"".join(b'{"key": "i/%d", "value": 1}\n' % n for n in range(10))
        importing = node.spawn(node.db.import_file(io.BytesIO(lines)))
        await upload.reached()
        await stop(importing)
        del importing  # its traceback holds a view
        gc.collect()
        world.bucket.heal()
        assert files_with_secret(node.machine.path / ".bucketlog/imports")
        await a.db.delete("i/token")
        await a.db.snapshot()
        await a.db.gc(keep_history=0)
        await asyncio.sleep(60)
        assert files_with_secret(world.folder) == []


@virtual
async def test_an_erasure_whose_fold_is_overtaken_tries_again_and_does_not_blame_the_disk(monkeypatch):
    def lose_the_first(compactor, began, old, new, parts, folded_round, replace_runs=Compactor._replace_runs):
        if folds.append(parts) or len(folds) > 1:
            replace_runs(compactor, began, old, new, parts, folded_round)

    with World(tuning=ON_REQUEST) as world:
        a, folds = await world.start("a", follow=False), []
        await a.db.put("token", SECRET)
        await a.db.snapshot()
        await a.db.delete("token")
        await a.db.snapshot()
        monkeypatch.setattr(Compactor, "_replace_runs", lose_the_first)
        await a.db.gc(keep_history=0)
        assert len(folds) > 1 and files_with_secret(a.machine.path) == []
