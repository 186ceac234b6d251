"""What one thread or worker does, or fails to do, hangs no other."""

import asyncio
import gc
import os
import pickle
import subprocess
import sys
import threading
from contextlib import ExitStack, suppress

import pytest
from support.waiting import until

import bucketlog
from bucketlog.environment import Environment
from bucketlog.transfer.source import BadLine


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


def run(program, folder, environ=None):
    command = [sys.executable, "-c", program]
    return subprocess.run(command, cwd=folder, env=environ, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "error",
    [
        bucketlog.OutcomeUnknown("It may be saved.", "an id"),
        bucketlog.Conflict("It has changed.", "k"),
        bucketlog.Unavailable("It failed", advice="Try again."),
        BadLine(7, "It is not JSON"),
    ],
)
def test_an_error_can_cross_to_a_pools_parent(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_closing_a_feed_ends_the_thread_that_waits_on_it(db):
    feed, events = db.watch(), []
    reader = threading.Thread(target=lambda: events.extend(feed), daemon=True)
    reader.start()
    db.put("k", 1)
    until(lambda: events and feed._inner._filling.locked())
    feed.close()
    reader.join(60)
    assert not reader.is_alive() and len(events) == 1 and list(feed) == []


def test_stalled_exports_hold_up_no_other_call(db):
    db.put("k", 1)
    stalled, may_go_on = threading.Semaphore(0), threading.Event()

    class Stalling:
        def write(self, data):
            stalled.release()
            may_go_on.wait()

        def flush(self):
            pass

    def export():
        with suppress(bucketlog.Error):
            db.export(Stalling())

    with ExitStack() as stack:
        for _ in range(40):
            (thread := threading.Thread(target=export)).start()
            stack.callback(thread.join)
        stack.callback(may_go_on.set)
        assert all(stalled.acquire(timeout=30) for _ in range(40))
        assert db.put("large", "x" * 100_000).commit == 2


def test_other_threads_go_on_after_the_main_one_has_ended(db, tmp_path):
    program = """
import os, threading, bucketlog

def work():
    threading.main_thread().join()
    with bucketlog.open(timeout=20) as db, db.lease("deploy") as lease:
        lease.put("large", os.urandom(50_000).hex())
        print("saved")

threading.Thread(target=work).start()
"""
    by_name = {name: value.replace("127.0.0.1", "localhost") for name, value in os.environ.items()}
    done = run(program, tmp_path, by_name)
    assert (done.stdout, done.stderr) == ("saved\n", "")


def test_daemon_threads_that_keep_calling_do_not_keep_the_program_alive(db, tmp_path):
    program = """
import threading, bucketlog
db, calls, turns = bucketlog.open(), threading.Semaphore(0), threading.Condition()

class Slow:
    write = len

    def flush(self):
        calls.release()
        with turns:  # so that some call is always under way
            turns.notify()
            turns.wait(5)

def export():
    while True:
        db.export(Slow())

for _ in range(8):
    threading.Thread(target=export, daemon=True).start()
for _ in range(50):
    calls.acquire()
"""
    assert run(program, tmp_path).returncode == 0


async def test_a_flood_of_slow_work_shares_a_few_threads():
    all_asked = threading.Event()

    def work():
        all_asked.wait(60)
        return threading.current_thread()

    asking = asyncio.gather(*(Environment().offload(work) for _ in range(128)))
    await asyncio.sleep(0)
    all_asked.set()
    assert len(set(await asking)) <= 32


def test_an_exit_from_a_callback_reaches_the_caller(db, tmp_path):
    program = """
import io, json, os, sys, bucketlog

def progress(step, done, total):
    if step == "uploading" and done:
        sys.exit(42)

with bucketlog.open() as db:
    line = json.dumps({"key": "k", "value": os.urandom(900_000).hex()})
    db.import_file(io.BytesIO(line.encode()), progress=progress)
"""
    assert run(program, tmp_path).returncode == 42


def test_a_database_that_is_dropped_closes_its_loop(db, tmp_path):
    """A fork waits for every loop that is not closed, and holds up renewals meanwhile."""
    dropped = bucketlog.open(tmp_path)
    dropped.get("k")
    loop = dropped._thread.loop
    del dropped
    gc.collect()
    until(loop.is_closed)
