import random
import shutil
from contextlib import closing

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from local_model import START, Log, Machine, Published, everything, flip_bit, layered_copy, virtual_copy
from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.copy import LocalCopy
from bucketlog.local.table import Table
from bucketlog.local.table_set import TableSet
from bucketlog.protocol.encoding import Kind, compress, wrap
from bucketlog.protocol.manifest import Manifest, decode_manifest
from bucketlog.protocol.records import END
from bucketlog_lab.simulation import virtual


def shelved_files(folder):
    return sorted(folder.glob("shelves/*/*"))


def require_right_or_corrupt(folder, log):
    """Returns whether damage was reported."""
    reads = [(lambda view, key=key: view.get(key), log.records.get(key)) for key in log.keys[::3]]
    reported = False
    with closing(LocalCopy(folder, Machine())) as copy:
        for read, wanted in [*reads, (everything, log.rows())]:
            try:
                assert read(copy.view()) == wanted
            except Corrupt:
                reported = True
    return reported


def require_found_by_check(folder):
    with pytest.raises(Corrupt):
        LocalCopy(folder, Machine()).check(thorough=True)


def test_a_flipped_bit_in_a_table_never_gives_a_wrong_answer(tmp_path):
    log, chance = Log(), random.Random(0)
    layered_copy(tmp_path, log).close()
    for path in shelved_files(tmp_path):
        for bit in chance.sample(range(path.stat().st_size * 8), 12):
            flip_bit(path, bit)
            require_right_or_corrupt(tmp_path, log)
            require_found_by_check(tmp_path)
            flip_bit(path, bit)
    assert not require_right_or_corrupt(tmp_path, log)


def test_a_file_that_is_cut_swapped_or_gone_is_reported(tmp_path):
    log = Log()
    layered_copy(tmp_path, log).close()
    paths = shelved_files(tmp_path)
    lists = [path for path in paths if path.name == "list"]
    for number, path in enumerate(paths):
        original = path.read_bytes()
        other = next(other for other in lists if other != path) if path in lists else paths[number - 1]
        for data in b"", original[:-1], bytes(len(original)), other.read_bytes(), None:
            path.unlink() if data is None else path.write_bytes(data)
            assert require_right_or_corrupt(tmp_path, log)
            with pytest.raises(Corrupt):
                LocalCopy(tmp_path, Machine()).check(thorough=False)
        path.write_bytes(original)


@virtual
async def test_a_damaged_database_gives_a_true_prefix_or_an_error_and_is_repaired(tmp_path):
    store, chance = Published(tmp_path / "source", rounds=40), random.Random(0)
    sound = virtual_copy(tmp_path / "sound")
    await store.restore(sound)
    store.advance(5)
    sound.append(store.log.frames[-5:], store.log.attachments, None)
    assert sound.files.database.rewrite()
    sound.close()
    size, reported = sound.files.database.path.stat().st_size, 0
    for at in [*range(80), *range(size - 20, size), *chance.sample(range(size), 100)]:
        folder = shutil.copytree(sound.folder, tmp_path / "damaged")
        flip_bit(folder / "state/log", at * 8 + chance.randrange(8))
        reported += require_right_or_corrupt(folder, store.log)
        with closing(virtual_copy(folder)) as copy:
            try:
                copy.check(thorough=True)
            except Corrupt:
                await store.restore(copy, repair=True)
                copy.check(thorough=True)
            assert everything(copy.view()) == store.log.rows()
            assert copy.recent_frames() == store.log.frames[-4:]
            copy.distrust()
        shutil.rmtree(folder)
    assert reported > 150


@pytest.mark.parametrize("contents", [b"", b"not a database" * 500])
@virtual
async def test_a_process_follows_a_database_that_another_has_replaced(tmp_path, contents):
    store = Published(tmp_path / "source")
    bystander, repairer = virtual_copy(tmp_path / "copy"), virtual_copy(tmp_path / "copy")
    await store.restore(bystander)
    bystander.view()
    bystander.files.database.path.write_bytes(contents)
    with pytest.raises(Corrupt):
        repairer.status()
    assert repairer.has_files()
    store.advance(3)
    await store.restore(repairer, repair=True)
    store.log.feed(bystander, 30)
    assert everything(repairer.view()) == everything(bystander.view()) == store.log.rows()


def test_a_round_whose_digest_is_wrong_is_never_folded_or_published(tmp_path):
    log = Log()
    copy = layered_copy(tmp_path, log)
    log.position = replace(log.position, digest=b"x" * 16)
    log.feed(copy, 1, tidy=False)
    require_found_by_check(tmp_path)
    with pytest.raises(Corrupt, match="digest"):
        copy.folded_parts(copy.view())
    with pytest.raises(Corrupt, match="digest"):
        log.feed(copy, 200)


def test_a_worker_reports_damage(tmp_path):
    layered_copy(tmp_path, Log()).close()
    copy = LocalCopy(tmp_path, Machine(worker_records=1))
    view = copy.view()
    for part in view.tables.parts:
        flip_bit(part.path, 200)
    with pytest.raises(Corrupt, match="checksum"):
        copy.folded_parts(view)


@settings(deadline=None)
@given(st.binary(max_size=200))
def test_a_manifest_of_any_bytes_is_corrupt(data):
    for candidate in data, *(wrap(Kind.MANIFEST, START.store_id, START.lineage, p) for p in (data, compress(data))):
        with pytest.raises(Corrupt):
            decode_manifest(START.store_id, candidate)


def test_a_manifest_with_parts_out_of_order_or_wrong_pointers_is_corrupt(tmp_path):
    parts = layered_copy(tmp_path, Log()).view().tables.parts
    refs = [part.ref for part in parts]
    assert decode_manifest(START.store_id, Manifest(START, refs).encode()).parts == refs
    with pytest.raises(Corrupt):
        decode_manifest(START.store_id, Manifest(START, refs[::-1]).encode())
    for root in b"", b"\xff" * 20, refs[1].root:
        with pytest.raises(Corrupt):
            list(Table(TableSet(parts[0].path.parent, Machine()), replace(refs[0], root=root)).stream(b"", END))


@virtual
async def test_a_log_file_cut_short_under_a_running_process_is_repaired(tmp_path):
    store, running = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    await store.restore(running)
    running.files.database.path.write_bytes(b"")
    copy = virtual_copy(running.folder)
    with pytest.raises(Corrupt):
        copy.view()
    await store.restore(copy, repair=True)
    assert everything(running.view()) == store.log.rows()


@virtual
async def test_a_database_damaged_before_the_first_restore_ends_is_replaced(tmp_path):
    store, copy = Published(tmp_path / "source"), virtual_copy(tmp_path / "copy")
    copy.files.database.create()
    path = copy.files.database.path
    path.write_bytes(path.read_bytes().replace(b"never restored", b"ever restored!"))
    await store.restore(copy)
    assert everything(copy.view()) == store.log.rows()
