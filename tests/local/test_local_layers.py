"""A snapshot's layers are runs that are cut by key range."""

from itertools import pairwise
from random import Random

import pytest
from local_model import Log, Published, empty_copy, everything, layered_copy, virtual_copy

from bucketlog.errors import DiskError
from bucketlog.local.merge import merge, newest_by_key
from bucketlog.local.table import Table
from bucketlog.local.table_writer import records_digest, write_layer
from bucketlog.local.tail import Rounds
from bucketlog.local.view import LocalView, Tables
from bucketlog.protocol.manifest import Layer, Manifest
from bucketlog.protocol.records import END, SYSTEM, Changes, digest_bytes
from bucketlog_lab.simulation import virtual


def with_layers(copy, log, count):
    parts, scratch, layers = copy.folded_parts(copy.view()), copy.scratch(), []
    for _ in range(count):
        before = log.position.digest
        changes = Rounds.of([log.random_commit() for _ in range(40)], log.attachments).changes()
        moved = digest_bytes(int.from_bytes(log.position.digest) - int.from_bytes(before))
        layers.append(write_layer(scratch, iter([newest_by_key(changes)]), moved))
    return LocalView(copy.status(), Tables(parts, [table for layer in layers for table in layer])), layers


@pytest.mark.parametrize("seed", range(5))
def test_reads_through_layers_agree_with_a_dict(tmp_path, seed):
    log, chance = Log(seed), Random(seed)
    view, layers = with_layers(layered_copy(tmp_path, log), log, 4)
    assert all(len(layer) > 2 for layer in layers)
    assert all(low.ref.last < high.ref.first for layer in layers for low, high in pairwise(layer))
    assert view.tables.digest == log.position.digest and everything(view) == log.rows()
    keys = sorted([b"", *log.keys, *(key + b"!" for key in log.keys)])
    assert [view.get(key) for key in keys] == view.get_many(keys) == [log.records.get(key) for key in keys]
    for _ in range(50):
        start, end = sorted(chance.sample(keys, 2))
        rows = [row for row in log.rows() if start <= row[0] < end]
        assert list(view.scan(start, end)) == rows and list(view.scan(start, end, reverse=True)) == rows[::-1]


def test_a_get_opens_one_table_of_each_layer_and_a_scan_merges_one_stream_for_each(tmp_path):
    log = Log()
    view, layers = with_layers(layered_copy(tmp_path, log), log, 4)
    view.get(b"k075!")
    assert all(sum("root" in vars(table) for table in layer) <= 1 for layer in layers)
    assert len(view.tables.streams(b"", END)) == 1 + len(layers)


def test_an_imported_layer_takes_its_commits_number(tmp_path):
    scratch, keys = empty_copy(tmp_path).scratch(), [b"%03d" % number for number in range(100)]
    imported, numbered = (Changes(keys, [b"1"] * 100, [version] * 100) for version in (0, 7))
    layer = write_layer(scratch, iter([imported]), digest_bytes(records_digest(imported)))
    tables = Tables([], [Table(scratch, table.ref.at_version(7)) for table in layer])
    assert tables.digest == digest_bytes(records_digest(numbered)) and tables.get(b"099") == (b"1", 7)


def publish_layer(store, rounds):
    before, log = store.manifest.position, store.log
    store.advance(rounds)
    changes = newest_by_key(Rounds.of(log.frames[before.round :], log.attachments).changes())
    moved = digest_bytes(int.from_bytes(log.position.digest) - int.from_bytes(before.digest))
    layer = Layer(store.upload(write_layer(store.source.scratch(), iter([changes]), moved)), before.round, log.position)
    store.publish(Manifest(log.position, store.manifest.parts, [*store.manifest.layers, layer]))
    return layer


@virtual
async def test_a_restore_takes_the_base_and_every_layer_and_later_folds_them(tmp_path):
    store, copy = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    base_round = store.manifest.position.round
    for rounds in 60, 20, 5:
        publish_layer(store, rounds)
    store.advance(5)
    assert await store.catch_up(copy, "join", repair=False) == {ref.key for ref in store.manifest.tables}
    assert copy.files.state().folded_round == base_round
    store.log.feed(copy, 100)
    assert copy.files.state().folded_round > base_round and everything(copy.view()) == store.log.rows()


@pytest.mark.parametrize("has_new_base", [False, True])
@virtual
async def test_a_copy_that_is_behind_lays_only_the_later_layers_over_its_own_records(tmp_path, has_new_base):
    store, copy = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    store.source.append([store.log.commit({b"bulk%04d" % n: b"1" for n in range(2000)})], {}, None)
    store.snapshot()
    publish_layer(store, 50)
    store.advance(20)
    await store.restore(copy)
    store.advance(3)
    copy.append(store.log.frames[-3:], store.log.attachments, None)
    later = [publish_layer(store, rounds) for rounds in (100, 50)]
    if has_new_base:
        store.advance(2)
        store.snapshot()
    store.advance(5)
    assert await store.catch_up(copy, "behind") == {ref.key for layer in later for ref in layer.tables}
    store.log.feed(copy, 100)
    copy.check(thorough=True)


@pytest.mark.parametrize("reason", ["a repair", "a lost layer"])
@virtual
async def test_the_base_and_the_log_stand_in_for_the_layers(tmp_path, reason):
    store, copy = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    layer = publish_layer(store, 50)
    if reason == "a lost layer":
        del store.objects[layer.tables[0].key]
    downloaded = await store.catch_up(copy, "restorer", repair=reason == "a repair")
    assert reason != "a repair" or downloaded == {ref.key for ref in store.manifest.parts}
    assert not any(run.ref.key for run in copy.view().tables.runs)


@virtual
async def test_a_restore_leaves_out_the_deletions_of_jobs_that_came_and_went_within_a_layer(tmp_path):
    store, copy = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    queue = [SYSTEM + b"queue/%03d" % number for number in range(300)]
    for writes in dict.fromkeys(queue, b"1"), dict.fromkeys(queue[1:]):
        store.source.append([store.log.commit(writes)], {}, None)
    publish_layer(store, 20)
    await store.catch_up(copy, "join", repair=False)
    stored = merge(copy.view().tables.streams(queue[0], END))
    assert [key for batch in stored for key in batch.keys] == queue[:1]


@virtual
async def test_a_disk_too_small_for_the_layers_is_found_before_any_download(tmp_path):
    store, copy = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    await store.restore(copy)
    rows, layer = store.log.rows(), publish_layer(store, 200)
    copy.env.free_bytes = (size := sum(ref.size for ref in layer.tables)) - 1
    with pytest.raises(DiskError, match=f"{size:,} bytes are needed"):
        await store.catch_up(copy, "behind")
    assert store.downloads("behind") == 0 and everything(copy.view()) == rows


def test_a_fold_that_lacks_the_room_says_so_once_and_the_levels_stay_few(tmp_path, caplog):
    log, copy = Log(keys=3000), empty_copy(tmp_path)
    copy.env.free_disk_bytes = lambda _: max(2000, copy.view().tables.size * 3 // 2)
    for _ in range(100):
        log.feed(copy, 4)
        assert len(copy.view().tables.levels) <= 13
    assert len(caplog.messages) == 1 and "bytes free" in caplog.messages[0]
    assert not copy.view().tables.parts and everything(copy.view()) == log.rows()
