"""A forked child inherits no lock from bucketlog's threads, such as OpenSSL's while a connection is being secured."""

import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor

import bucketlog

FORK = multiprocessing.get_context("fork")
in_a_library = threading.Lock()


def write_unless_locked(path):
    with bucketlog.open(path) as db:
        return not in_a_library.locked() and db.put("k", 1).commit > 0


def test_a_fork_waits_until_the_databases_thread_holds_no_lock(url, tmp_path):
    def work():
        with in_a_library:
            is_inside.set()
            time.sleep(0.3)

    is_inside = threading.Event()
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db, ProcessPoolExecutor(2, FORK) as pool:
        db._thread.loop.call_soon_threadsafe(work)
        is_inside.wait()
        assert list(pool.map(write_unless_locked, [tmp_path] * 2)) == [True, True]
        assert db.put("k", 2).commit == 3
