import asyncio
import shutil

import pytest
from local_model import START, Published, everything, flip_bit, virtual_copy
from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, NotRestored, Unavailable
from bucketlog.local.copy import CopyStatus
from bucketlog.local.table_writer import write_run
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.records import Changes, digest_bytes, record_hash
from bucketlog.replica.restore import view_at
from bucketlog_lab.simulation import Process, true_time, virtual


@pytest.fixture
def store(tmp_path):
    return Published(tmp_path / "source")


@pytest.fixture
def copy(tmp_path):
    return virtual_copy(tmp_path / "copy")


def require_current(copy, store):
    assert copy.status().position == store.log.position
    assert everything(copy.view()) == store.log.rows()
    copy.check(thorough=True)


@virtual
async def test_a_restore_reaches_the_head_and_leaves_nothing_else(store, copy):
    reports = []
    await store.restore(copy, progress=lambda *report: reports.append(report))
    require_current(copy, store)
    assert copy.status() == CopyStatus(store.log.position, '"e"', 5.0)
    assert copy.recent_frames() == store.log.frames[-4:]
    assert reports == sorted(reports) and reports[0][0] == 0 and reports[-1] == (store.manifest.size,) * 2
    assert len(list(copy.folder.glob("shelves/*"))) == 2 and not (copy.folder / "downloads").exists()
    store.log.feed(copy, 100)
    require_current(copy, store)


@virtual
async def test_bad_replies_cost_only_time(store, copy):
    for kind in "corrupt_body", "cut_body", "short_body", "slow_down":
        store.bucket.inject(kind, "GET", probability=0.08)
    await store.restore(copy)
    require_current(copy, store)


@pytest.mark.parametrize("ending", ["missing", "a false 404", "killed", "cancelled"])
@virtual
async def test_an_unfinished_restore_shows_nothing_and_keeps_its_parts(store, copy, ending):
    stuck = store.manifest.parts[2].key
    process, head = Process("first"), store.head()
    if ending == "missing":
        store.bucket.delete(stuck)
    else:
        store.bucket.inject("missing" if "404" in ending else "hang", "GET", stuck, client="first")
    task = process.spawn(store.restore(copy, head, client="first"))
    if ending in ("missing", "a false 404"):
        with pytest.raises(Unavailable, match=f"{stuck} .404"):
            await task
    else:
        await asyncio.sleep(1)
        process.crash() if ending == "killed" else task.cancel()
    second = virtual_copy(copy.folder)
    assert second.status() is None and not second.has_files()
    with pytest.raises(NotRestored):
        second.view()
    await store.restore(second, client="second")
    assert store.downloads("second") == 1
    require_current(second, store)


@virtual
async def test_restores_of_one_checkout_share_the_downloads(store, copy):
    copies = [virtual_copy(copy.folder) for _ in range(3)]
    await asyncio.gather(*(store.restore(each) for each in copies))
    assert store.downloads() == len(store.manifest.parts)
    require_current(copy, store)


@virtual
async def test_a_paused_restore_neither_blocks_another_nor_takes_the_copy_back(store, copy):
    hold = store.bucket.inject("hold", "GET", "parts/", client="paused", count=1)
    process = Process("paused")
    paused = process.spawn(store.restore(virtual_copy(copy.folder), store.head(), client="paused"))
    await hold.reached()
    process.pause()
    store.advance(10)
    await store.restore(copy)
    hold.release()
    process.resume()
    await paused
    require_current(copy, store)


@virtual
async def test_only_the_parts_that_changed_are_downloaded(store, copy):
    store.snapshot()
    await store.restore(copy)
    old, old_rows = copy.view(), store.log.rows()
    store.source.append([store.log.commit({store.manifest.parts[1].first: b"1"})], {}, None)
    store.snapshot()
    await store.restore(copy, client="again")
    assert store.downloads("again") == 1
    require_current(copy, store)
    assert everything(old) == old_rows


@pytest.mark.parametrize("digest_error", [0, 1])
@virtual
async def test_an_import_takes_the_number_of_its_reset(store, copy, digest_error):
    await store.restore(copy)
    log, source, before = store.log, store.source, copy.status()
    run = write_run(source.scratch(), iter([Changes([b"k001", b"new"], [b"1", b"2"], [0, 0])]))
    commit = log.position.commit + 1
    store.snapshot(source.folded_parts(source.view(), [run]), reset_commit=commit)
    log.records |= {b"k001": (b"1", commit), b"new": (b"2", commit), b"k002": (b"3", commit - 1)}
    digest = digest_bytes(digest_error + sum(record_hash(*row) for row in log.rows()))
    draft = Draft(START.lineage, commit - 1, digest, carried=Changes([b"k002"], [b"3"], [commit - 1]))
    draft.decide(bytes(16), Verdict.COMMITTED, Note())
    log.land(draft)
    if digest_error:
        with pytest.raises(Corrupt, match="snapshot"):
            await store.restore(copy)
        assert copy.status() == before
    else:
        await store.restore(copy)
        require_current(copy, store)
        log.feed(copy, 100)
        require_current(copy, store)


@virtual
async def test_a_snapshot_that_lacks_a_part_is_refused(store, copy):
    store.objects[store.snapshots[-1].key] = replace(store.manifest, parts=store.manifest.parts[1:]).encode()
    with pytest.raises(Corrupt, match="snapshot"):
        await store.restore(copy)
    assert copy.status() is None


@virtual
async def test_a_full_disk_is_found_before_any_download(store, copy):
    copy.files.database.create()
    copy.env.free_bytes = store.manifest.size - 1
    with pytest.raises(DiskError, match="full"):
        await store.restore(copy)
    assert store.downloads() == 0


@virtual
async def test_downloads_keep_to_the_limit(store, copy):
    began = true_time()
    await store.restore(copy, limit_bytes_per_s=store.manifest.size / 100)
    assert 75 < true_time() - began < 101


@virtual
async def test_a_repair_fetches_only_what_is_damaged_and_keeps_later_rounds(store, copy):
    await store.restore(copy)
    flip_bit(copy.view().tables.parts[1].path, 300)
    head = store.head()
    store.log.feed(copy, 5, tidy=False)
    await store.restore(copy, head, client="repair", repair=True)
    assert store.downloads("repair") == 1
    require_current(copy, store)


@virtual
async def test_an_old_round_is_read_beside_the_live_copy(store, copy):
    round, rows = store.log.position.round, store.log.rows()
    store.advance(20)
    await store.restore(copy)
    for snapshot in store.snapshots:
        view = await view_at(store.client(copy), copy, store.head(), snapshot, round)
        copy.compact()
        assert view.position.round == round and everything(view) == rows
    del view
    assert len(list(copy.folder.glob("shelves/*"))) == 2
    require_current(copy, store)


@virtual
async def test_checkouts_on_one_machine_share_parts_but_not_damage(store, tmp_path):
    cache = tmp_path / "cache"
    copies = [virtual_copy(tmp_path / f"copy{number}", cache) for number in range(4)]
    await asyncio.gather(store.restore(copies[0]), store.restore(copies[1]))
    assert store.downloads() == len(store.manifest.parts)
    assert copies[0].view().tables.parts[0].path.samefile(copies[1].view().tables.parts[0].path)
    assert (cache / "bucketlog-parts").stat().st_mode & 0o077 == 0

    flip_bit(cache / "bucketlog-parts" / store.manifest.parts[0].checksum.hex(), 300)
    await store.restore(copies[2], client="third")
    await store.restore(copies[3], client="fourth")
    assert (store.downloads("third"), store.downloads("fourth")) == (1, 0)
    shutil.rmtree(cache)
    require_current(copies[2], store)


@virtual
async def test_the_cache_drops_parts_that_no_checkout_uses(store, tmp_path):
    cache = tmp_path / "cache"
    await store.restore(virtual_copy(tmp_path / "gone", cache))
    shutil.rmtree(tmp_path / "gone")
    store.advance(200)
    store.snapshot()
    copy = virtual_copy(tmp_path / "copy", cache)
    copy.env.tuning = replace(copy.env.tuning, cache_bytes=0)
    await store.restore(copy)
    assert {path.name for path in cache.glob("bucketlog-parts/*")} == {
        ref.checksum.hex() for ref in store.manifest.parts
    }


@virtual
async def test_a_cache_that_cannot_be_used_is_skipped(store, tmp_path):
    (tmp_path / "file").touch()
    copy = virtual_copy(tmp_path / "copy", tmp_path / "file")
    await store.restore(copy)
    require_current(copy, store)


def test_the_cache_can_be_moved_or_turned_off(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    for setting, folder in ("", tmp_path / "bucketlog"), (str(tmp_path), tmp_path), ("off", None):
        monkeypatch.setenv("BUCKETLOG_CACHE", setting)
        assert Environment().cache_folder() == folder


@virtual
async def test_a_slow_download_is_waited_for_while_its_process_is_alive(store, copy):
    store.bucket.inject("drip_body", "GET", "parts/", seconds=12)
    await asyncio.gather(store.restore(copy), store.restore(virtual_copy(copy.folder)))
    assert store.downloads() == len(store.manifest.parts) + 2  # brief tries at being quicker, for one part
