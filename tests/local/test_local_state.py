import os
import shutil

import pytest
from local_model import START, Log, Machine, empty_copy, everything, layered_copy

from bucketlog.errors import DiskError, Diverged, NotRestored
from bucketlog.local.copy import Confirmation, CopyStatus, LocalCopy
from bucketlog.local.machine_cache import machine_cache


def test_a_copy_that_was_never_restored_refuses_and_creates_nothing(tmp_path):
    copy = LocalCopy(tmp_path / "none", Machine())
    assert copy.status() is None and not copy.has_files() and not copy.needs_compacting() and copy.disk_bytes() == 0
    for attempt in copy.view, copy.recent_frames, lambda: copy.append([Log().random_commit()], {}, None):
        with pytest.raises(NotRestored):
            attempt()
    copy.compact()
    copy.distrust()
    assert not list(tmp_path.iterdir())


def test_records_without_a_position_are_noticed(tmp_path):
    copy = layered_copy(tmp_path, Log())
    shutil.rmtree(tmp_path / "state")
    assert copy.status() is None and copy.has_files()
    with pytest.raises(NotRestored):
        copy.view()


def test_the_stamp_only_moves_forward_and_the_etag_belongs_to_the_position(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    copy.confirm(Confirmation(START, "a", 5.0))
    copy.confirm(Confirmation(START, "a", 4.0))
    assert copy.status() == CopyStatus(START, "a", 5.0)

    first = log.commit({b"k": b"1"})
    copy.confirm(Confirmation(log.position, "b", 6.0))  # which the copy has not reached
    assert copy.status() == CopyStatus(START, "a", 5.0)
    copy.append([first], {}, None)
    assert copy.status() == CopyStatus(log.position, "", 5.0)
    copy.confirm(Confirmation(START, "a", 7.0))
    assert copy.view().status == CopyStatus(log.position, "", 7.0)

    copy.env.boot = "second boot"
    assert copy.status().confirmed_at is None
    copy.append([log.commit({b"k": b"2"})], {}, Confirmation(log.position, "c", 1.0))
    assert copy.status() == CopyStatus(log.position, "c", 1.0)
    copy.distrust()
    assert copy.status() == CopyStatus(log.position, "", None, is_diverged=True)


@pytest.mark.parametrize("other_rounds", [3, 5, 7])
def test_another_history_is_never_spliced_on(tmp_path, other_rounds):
    log, other, copy = Log(1), Log(2), empty_copy(tmp_path)
    log.feed(copy, 5, tidy=False)
    frames = [other.random_commit() for _ in range(other_rounds)]
    with pytest.raises(Diverged):
        copy.append(frames, other.attachments, None)
    if other_rounds <= 5:
        with pytest.raises(Diverged):
            copy.confirm(Confirmation(other.position, "x", 1.0))
    assert copy.status() == CopyStatus(log.position, "", None)
    assert everything(copy.view()) == log.rows()


def test_recent_rounds_outlive_the_tail(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    for _ in range(100):
        log.feed(copy, 1)
        recent = copy.recent_frames()
        assert recent == log.frames[-4:] == copy.frames_after(max(0, log.position.round - 4))
        assert copy.attachments(recent) == {key: log.attachments[key] for f in recent for key in f.attachment_keys()}
    assert copy.frames_after(log.position.round) == []
    assert copy.frames_after(10) is None
    assert copy.attachments(log.frames) is None


def test_a_long_replay_is_stored_and_flushed_in_pieces(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    frames = [log.random_commit() for _ in range(700)]
    copy.append(frames, log.attachments, Confirmation(log.position, "e", 1.0))
    assert copy.status() == CopyStatus(log.position, "e", 1.0)
    assert copy.frames_after(300) == frames[300:]
    copy.compact()
    assert not copy.needs_compacting() and everything(copy.view()) == log.rows()


def test_old_files_go_once_no_view_needs_them(tmp_path):
    log = Log()
    copy = layered_copy(tmp_path, log)
    reader = LocalCopy(tmp_path, Machine())
    view, rows = reader.view(), log.rows()
    log.feed(copy, 150)
    assert len(list((tmp_path / "shelves").iterdir())) == 4
    assert everything(view) == rows
    del view
    reader.status()  # a process that has stopped reading lets go of its cached view
    copy.compact()
    assert len(list((tmp_path / "shelves").iterdir())) == 2


def test_disk_use_stays_bounded_under_endless_writes(tmp_path):
    log, copy = Log(), empty_copy(tmp_path, Machine(tail_rounds=200, tail_changes=1000))
    for _ in range(30):
        log.feed(copy, 100)
        assert copy.disk_bytes() < 3 << 20


def test_a_full_disk_at_any_write_leaves_the_copy_as_it_was(tmp_path):
    log, refusals = Log(), 0
    copy = layered_copy(tmp_path, log)
    for _ in range(120):
        before, frame = log.rows(), log.random_commit()
        copy.env.writes_left = 0
        with pytest.raises(DiskError, match="full"):
            copy.append([frame], log.attachments, None)
        assert everything(copy.view()) == before
        for allowed in range(1, 100):
            copy.env.writes_left = allowed
            try:
                copy.append([frame], log.attachments, None)
                copy.compact()
                break
            except DiskError:
                refusals += 1
                assert everything(copy.view()) == log.rows()
        else:
            pytest.fail("it never finished, however many writes it was allowed")
    assert refusals > 60
    copy.check(thorough=True)


@pytest.mark.parametrize("obstacle", ["another checkout is folding", "little room"])
def test_a_fold_waits_its_turn(tmp_path, obstacle):
    log, env = Log(), Machine(cache=tmp_path / "cache")
    copy = empty_copy(tmp_path / "copy", env)
    other = machine_cache(env, tmp_path).claim("fold")
    if obstacle == "little room":
        other.close()
        env.free_disk_bytes = lambda _: max(2000, sum(run.ref.size for run in copy.view().tables.runs) * 3 // 2)
    log.feed(copy, 30)
    assert not copy.view().tables.parts and everything(copy.view()) == log.rows()
    other.close()
    env.free_disk_bytes = lambda _: 1 << 40
    log.feed(copy, 10)
    assert copy.view().tables.parts


def test_a_flush_waits_for_the_machines_other_checkouts_but_not_for_ever(tmp_path):
    log, env = Log(), Machine(cache=tmp_path / "cache")
    copy = empty_copy(tmp_path / "copy", env)
    others = [machine_cache(env, tmp_path).claim(f"flush-{number}") for number in range(os.cpu_count())]
    for rounds, is_flushed in (12, False), (60, True):
        for _ in range(rounds):
            log.feed(copy, 1, tidy=False)
            copy.compact()
        assert (copy.files.state().base != START) == is_flushed and all(others)
        assert everything(LocalCopy(copy.folder, env).view()) == log.rows()
