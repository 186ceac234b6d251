"""The state file's compare-and-swap, with one process stopped at each line in turn while another does its work."""

import shutil
import sqlite3
from contextlib import closing
from itertools import count

import pytest
from local_model import Log, Machine, empty_copy, everything, flip_bit, run_stopping_at

from bucketlog.errors import Corrupt
from bucketlog.local import state_file
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.disk import try_lock
from bucketlog.local.state_file import Change, StateFile


def increment(file):
    while True:
        new = int(old := file.contents().state) + 1
        if file.swap(old, Change(b"%d" % new, -1, new, b"row %d" % new, b"by %d" % id(file))):
            return


def create(file):
    file.install([Change(b"0")], lambda: not file.path.exists())


def move_on_by_two_files(file):
    for _ in range(2):
        increment(file)
        assert file.rewrite()
    increment(file)


def require_count(path, wanted):
    contents = StateFile(path, Machine()).contents()
    assert contents.state == b"%d" % wanted
    assert [contents.read(row)[0] for row in contents.rows] == [b"row %d" % n for n in range(1, wanted + 1)]


@pytest.fixture(autouse=True)
def no_syncing(monkeypatch):
    monkeypatch.setattr(state_file, "sync", lambda path: path.stat())


@pytest.mark.parametrize(("work", "own"), [(increment, 1), (StateFile.rewrite, 0), (create, 0)])
@pytest.mark.parametrize(("other_work", "others"), [(increment, 1), (move_on_by_two_files, 3)])
def test_a_stop_at_any_line_holds_nobody_up_and_loses_nothing(tmp_path, work, own, other_work, others):
    for line in count():
        (tmp_path / str(line)).mkdir()
        stopped, other = (StateFile(tmp_path / f"{line}/state/log", Machine()) for _ in range(2))
        if work is not create:
            create(other)
            increment(other)
        if not run_stopping_at(state_file, line, lambda: work(stopped), lambda: (create(other), other_work(other))):  # noqa: B023
            break
        increment(stopped)
        require_count(other.path, (work is not create) + own + others + 1)
        assert list(other.path.parent.iterdir()) == [other.path]
    assert line > 30


def test_an_entry_that_was_torn_at_any_byte_is_passed_over(tmp_path):
    file, other = (StateFile(tmp_path / "state/log", Machine()) for _ in range(2))
    create(file)
    size = len(file.contents().entry(Change(b"torn", -1, 999, b"torn")))
    for length in range(1, size - 1):
        with file.path.open("ab") as raw:
            raw.write(file.contents().entry(Change(b"torn", -1, 999, b"torn"))[:length])
        require_count(file.path, length - 1)
        increment(other if length % 2 else file)
    require_count(file.path, size - 2)


def test_entries_larger_than_a_read_are_whole(tmp_path, monkeypatch):
    monkeypatch.setattr(state_file, "_READ_BYTES", 100)
    create(file := StateFile(tmp_path / "state/log", Machine()))
    for round in range(1, 130):
        with file.path.open("ab") as raw:
            raw.write(bytes(round))
        assert file.swap(b"0", Change(b"0", -1, round, b"x" * round))
    contents = StateFile(file.path, Machine()).contents()
    assert [contents.read(row)[0] for row in contents.rows] == [b"x" * round for round in range(1, 130)]


def test_a_damaged_entry_is_not_taken_for_a_torn_one(tmp_path):
    create(file := StateFile(tmp_path / "state/log", Machine()))
    for _ in range(3):
        increment(file)
    file.path.write_bytes(file.path.read_bytes().replace(b"row 2", b"row 7"))
    with pytest.raises(Corrupt):
        StateFile(file.path, Machine()).contents()


def test_confirmations_do_not_pile_up_behind_a_stopped_tidier(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    with closing(try_lock(tmp_path / "tidy.lock", create=True)):
        for at in range(3000):
            copy.confirm(Confirmation(log.position, "etag", at))
            if copy.needs_compacting():
                copy.compact()
            assert copy.disk_bytes() < 300_000


def as_release_0_1_0_kept_it(copy):
    contents, path = StateFile(copy.files.database.path, copy.env).contents(), copy.folder / "state/state.db"
    with closing(sqlite3.connect(path)) as database, database:
        database.executescript("CREATE TABLE state(data); CREATE TABLE rounds(last_round, frames, attachments)")
        database.execute("INSERT INTO state VALUES (?)", [contents.state])
        database.executemany(
            "INSERT INTO rounds VALUES (?, ?, ?)", [(r.last_round, *contents.read(r)) for r in contents.rows]
        )
    copy.files.database.path.unlink()
    return path


def test_a_sqlite_state_is_converted_whole_and_removed(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    log.feed(copy, 20, tidy=False)
    path = as_release_0_1_0_kept_it(copy)
    assert everything(LocalCopy(tmp_path, Machine()).view()) == log.rows()
    assert not path.exists()


def test_a_damaged_sqlite_state_is_damage_and_not_an_empty_copy(tmp_path):
    path = as_release_0_1_0_kept_it(empty_copy(tmp_path))
    path.write_bytes(b"not a database" * 500)
    with pytest.raises(Corrupt):
        LocalCopy(tmp_path, Machine()).status()
    assert LocalCopy(tmp_path, Machine()).has_files()


def test_rounds_that_sqlite_drops_from_its_damaged_log_are_owed(tmp_path):
    log, copy = Log(), empty_copy(tmp_path / "old")
    log.feed(copy, 5, tidy=False)
    earlier = shutil.copytree(copy.folder, tmp_path / "earlier")
    log.feed(copy, 1, tidy=False)
    last = StateFile(copy.files.database.path, copy.env).contents().state
    with closing(sqlite3.connect(as_release_0_1_0_kept_it(LocalCopy(earlier, Machine())))) as database:
        database.execute("PRAGMA journal_mode = WAL")
        with database:
            database.execute("UPDATE state SET data = ?", [last])
        damaged = shutil.copytree(earlier, tmp_path / "damaged")
    flip_bit(damaged / "state/state.db-wal", 8 * 100)
    (damaged / "state/state.db-shm").unlink()
    converted = LocalCopy(damaged, Machine())
    assert (converted.status().position.round, converted.owed.highest().round) == (5, 6)
