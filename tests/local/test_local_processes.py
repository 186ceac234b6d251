"""Real processes and threads on one checkout. Run as a script, this file is the follower that the tests start."""

import os
import random
import resource
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from local_model import Log, Machine, empty_copy, everything, layered_copy

from bucketlog.errors import DiskError
from bucketlog.local.copy import Confirmation, LocalCopy
from bucketlog.local.disk import try_lock
from bucketlog.local.machine_cache import machine_cache
from bucketlog.local.workers import Stopped
from bucketlog.protocol.records import digest_bytes, record_hash


def step(copy, log):
    """Every follower makes the same log from the same seed."""
    round = copy.status().position.round
    while len(log.frames) <= round:
        log.random_commit()
    copy.append([log.frames[round]], log.attachments, None)
    if copy.needs_compacting():
        copy.compact()


def require_true_prefix(view):
    assert digest_bytes(sum(record_hash(*row) for row in everything(view))) == view.position.digest


@contextmanager
def follower(folder):
    environ = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    with subprocess.Popen([sys.executable, __file__, folder], stdout=subprocess.PIPE, env=environ) as process:
        try:
            process.stdout.readline()
            yield process
            assert process.poll() is None
        finally:
            process.kill()


def test_a_killed_process_leaves_a_true_prefix_and_no_lasting_litter(tmp_path):
    copy, chance, rounds = empty_copy(tmp_path), random.Random(0), [0]
    for _ in range(10):
        with follower(tmp_path):
            time.sleep(chance.uniform(0.05, 0.2))
        copy.check(thorough=True)
        rounds.append(copy.status().position.round)
    assert rounds == sorted(set(rounds))
    copy.compact()
    assert len(list(tmp_path.glob("shelves/*"))) == 2


def test_a_stopped_process_never_blocks_a_read(tmp_path):
    copy, chance, last = empty_copy(tmp_path), random.Random(0), 0
    with follower(tmp_path) as process:
        for _ in range(150):
            time.sleep(chance.uniform(0, 0.005))
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
            with closing(LocalCopy(tmp_path, Machine())) as newcomer:
                require_true_prefix(newcomer.view())
            process.send_signal(signal.SIGCONT)
            view = copy.view()
            require_true_prefix(view)
            assert view.position.round >= last
            last = view.position.round


def test_a_stopped_process_never_blocks_a_write(tmp_path):
    copy, log, chance = empty_copy(tmp_path), Log(), random.Random(0)
    with follower(tmp_path) as process:
        for _ in range(300):
            time.sleep(chance.uniform(0, 0.003))
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
            before = copy.status().position.round
            step(copy, log)
            assert copy.status().position.round == before + 1
            process.send_signal(signal.SIGCONT)
    copy.check(thorough=True)


def test_a_stopped_tidier_only_delays_tidying(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    with closing(try_lock(tmp_path / "tidy.lock", create=True)):
        log.feed(copy, 600)
        assert copy.frames_after(log.position.round - 60) is None
        assert len(copy.view().tables.runs) < 33
    assert everything(copy.view()) == log.rows()


@pytest.mark.parametrize("is_asked_for", [False, True])
def test_a_stopped_tidier_only_delays_a_purge(tmp_path, is_asked_for):
    log, env = Log(), Machine(cache=tmp_path / "cache")
    log.feed(copy := empty_copy(tmp_path / "copy", env), 5)
    copy.confirm(Confirmation(log.position, "etag", 1.0, history_round=5))
    with closing(try_lock(copy.folder / "tidy.lock", create=True)), closing(machine_cache(env, tmp_path).claim("fold")):
        copy.compact()
        assert copy.files.state().purged_round == 0
        if is_asked_for:
            copy.purge()
        else:
            env.now = lambda now=env.now: now() + 601
            copy.compact()
    assert copy.files.state().purged_round == 5


@pytest.mark.parametrize("neighbour", ["reads the old tables", "wins the first rewrite"])
def test_a_neighbour_does_not_keep_a_purged_value_in_the_state_file(tmp_path, monkeypatch, neighbour):
    log, copy, other = Log(), empty_copy(tmp_path), LocalCopy(tmp_path, Machine())
    log.feed(copy, 200)
    for value in b'"hunter2"', None:
        copy.append([log.commit({b"secret": value, b"kept": b"1"})], {}, None)
    copy.confirm(Confirmation(log.position, "etag", 1.0, history_round=log.position.round))
    view = other.view() if neighbour == "reads the old tables" else None
    if view is None:
        tries = iter([lambda: False, copy.files.database.rewrite])
        monkeypatch.setattr(copy.files.database, "rewrite", lambda: next(tries)())
    assert b"hunter2" in (tmp_path / "state/log").read_bytes()
    assert copy.purge()
    assert b"hunter2" not in (tmp_path / "state/log").read_bytes()
    assert everything(view or other.view()) == log.rows()


def test_threads_and_processes_append_tidy_and_read_at_once(tmp_path):
    copy = empty_copy(tmp_path)

    def work(_):
        log, last = Log(), 0
        while last < 600:
            step(copy, log)
            view = copy.view()
            require_true_prefix(view)
            assert view.position.round > last
            last = view.position.round

    with follower(tmp_path), follower(tmp_path), ThreadPoolExecutor(3) as threads:
        list(threads.map(work, range(3)))
    copy.check(thorough=True)


@pytest.mark.parametrize("worker_records", [1, 10**9])
def test_a_stopped_fold_leaves_nothing(tmp_path, worker_records):
    layered_copy(tmp_path, Log()).close()
    copy, stop = LocalCopy(tmp_path, Machine(worker_records=worker_records)), threading.Event()
    stop.set()
    with pytest.raises(Stopped):
        copy.folded_parts(copy.view(), stop=stop)
    copy.sweep()
    assert len(list(tmp_path.glob("shelves/*"))) == 2


def test_a_worker_compacts_a_copy_that_goes_on_being_used(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    log.feed(copy, 200, tidy=False)
    copy._compactor.move_down = None  # so only another process can do it
    with ThreadPoolExecutor() as threads:
        compacting = threads.submit(copy.compact, aside_from=1)
        while not compacting.done():
            log.feed(copy, 1, tidy=False)
            assert everything(copy.view()) == log.rows()
            time.sleep(0.02)
        compacting.result()
    assert copy.files.state().base.round > 150
    copy.check(thorough=True)


def test_a_backlog_is_not_indexed_again_after_each_run_that_is_made_of_it(tmp_path):
    log, copy = Log(), empty_copy(tmp_path)
    log.feed(copy, 200, tidy=False)
    assert everything(copy.view()) == log.rows()
    layers, earlier = copy.view().layers, copy.files.state()
    copy._compactor._flush(earlier)
    assert copy.view().layers == layers and copy.view().tables.runs
    assert everything(copy.view()) == log.rows()
    copy.compact()
    assert copy.view().layers != layers and everything(copy.view()) == log.rows()


def test_a_write_that_the_system_refuses_is_a_disk_error(tmp_path):
    log = Log()
    copy = layered_copy(tmp_path, log)
    log.feed(copy, 20, tidy=False)
    rows, limits = log.rows(), resource.getrlimit(resource.RLIMIT_FSIZE)
    frame = log.random_commit()
    resource.setrlimit(resource.RLIMIT_FSIZE, (100, limits[1]))
    try:
        for write in copy.compact, lambda: copy.append([frame], log.attachments, None):
            with pytest.raises(DiskError):
                write()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert everything(copy.view()) == rows
    copy.append([frame], log.attachments, None)
    copy.compact()
    assert everything(copy.view()) == log.rows()


def test_open_files_stay_bounded(tmp_path):
    log, copy = Log(), empty_copy(tmp_path, Machine(part_records=3))
    copy.append([log.commit({b"%04d" % number: b"1" for number in range(1200)})], {}, None)
    copy.compact()
    before, view = len(os.listdir("/dev/fd")), copy.view()
    assert len(view.tables.parts) > 300
    assert [view.get(key) for key in log.records] == list(log.records.values())
    assert len(os.listdir("/dev/fd")) - before < 200


if __name__ == "__main__":
    own_copy, own_log = LocalCopy(Path(sys.argv[1]), Machine()), Log()
    step(own_copy, own_log)
    step(own_copy, own_log)
    print("following", flush=True)
    while True:
        step(own_copy, own_log)
