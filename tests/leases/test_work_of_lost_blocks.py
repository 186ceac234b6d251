"""What a block starts stays its work, whether it is a greenlet, a bare thread, or a write through an inner lease."""

import subprocess
import sys
import threading
from contextlib import suppress
from contextvars import Context
from functools import partial

import pytest
from greenlet import greenlet

import bucketlog

HOLDER = """
import _thread, bucketlog, contextlib, ctypes, os, sched, sys, time

def wait():
    while not os.path.exists("go"):
        time.sleep(0.01)

def write():
    wait()
    try:
        db.put("k", 1)
        said.append("saved")
    except bucketlog.LeaseLost:
        said.append("refused")

@ctypes.CFUNCTYPE(None, ctypes.c_void_p)
def write_in_c(_):
    write()

def after(name):
    said.clear()
    older = gevent.spawn(wait) if "gevent" in globals() else None
    with contextlib.suppress(bucketlog.LeaseLost), db.lease(name):
        {start}
        if name == "lost":
            db.break_lease(name)
    open("go", "w").close()
    scheduler.run()
    while not said:
        time.sleep(0.01)
    os.remove("go")
    return said[0]

with bucketlog.open() as db:
    said, scheduler = [], sched.scheduler()
    print(*map(after, sys.argv[1:]))
"""
PATCHED = "import gevent.monkey, gevent.pool; gevent.monkey.patch_all()"


@pytest.mark.parametrize(
    ("first", "start"),
    [
        ("", "_thread.start_new_thread(write, ())"),
        (PATCHED, "_thread.start_new_thread(write, ())"),
        (PATCHED, "gevent.spawn(write)"),
        (PATCHED, "gevent.spawn_later(0.01, write)"),
        (PATCHED, "gevent.spawn_raw(write)"),
        (PATCHED, "gevent.pool.Pool().spawn(write)"),
        (PATCHED, "gevent.spawn(bool).link(lambda _: write())"),
        (PATCHED, "gevent.spawn(wait).link_value(lambda _: write())"),
        (PATCHED, "gevent.spawn(wait).rawlink(lambda _: gevent.spawn(write))"),
        (PATCHED, "gevent.pool.Pool().apply_async(wait, callback=lambda _: write())"),
        ("", "import gevent; time.sleep = gevent.sleep; gevent.spawn(write)"),
        ("", "ctypes.CDLL(None).pthread_create(ctypes.byref(ctypes.c_void_p()), None, write_in_c, None)"),
        ("", "scheduler.enter(0, 0, write)"),
        (PATCHED, "older.link(lambda _: write())"),
        ("import gevent", "gevent.get_hub().threadpool.spawn(write)"),
    ],
)
def test_a_lost_blocks_thread_or_callback_of_any_kind_is_refused(url, tmp_path, first, start):
    bucketlog.init(url, tmp_path)
    program = [sys.executable, "-c", first + HOLDER.format(start=start), "held", "lost"]
    assert subprocess.check_output(program, cwd=tmp_path, text=True, timeout=100) == "saved refused\n"


@pytest.mark.parametrize("start", ["gevent.spawn", "gevent.spawn_raw", "gevent.pool.Pool().spawn"])
def test_a_later_blocks_greenlet_is_clear_of_a_loss(url, tmp_path, start):
    bucketlog.init(url, tmp_path)
    program = [sys.executable, "-c", PATCHED + HOLDER.format(start=f"{start}(write)"), "lost", "later"]
    assert subprocess.check_output(program, cwd=tmp_path, text=True, timeout=100) == "refused saved\n"


@pytest.fixture
def db(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        yield db


def test_any_threads_write_through_a_lease_is_fenced_by_the_blocks_around_it(db):
    with suppress(bucketlog.LeaseLost), db.lease("outer"), db.lease("inner") as inner:
        Context().run(inner.put, "k", "in time")
        with db.unfenced():
            db.break_lease("outer")
            inner.put("unfenced", 1)
        with pytest.raises(bucketlog.LeaseLost):
            Context().run(inner.put, "k", "late")
    assert (db.get("k").value, db.get("unfenced").value) == ("in time", 1)


def test_a_lease_can_outlast_the_block_that_it_was_taken_in(db):
    with db.lease("outer"):
        inner = (block := db.lease("inner")).__enter__()
    Context().run(inner.put, "k", 1)
    block.__exit__(None, None, None)


def test_a_lost_blocks_thread_does_not_escape_by_taking_a_lease_of_its_own(db):
    is_lost = threading.Event()

    def work():
        is_lost.wait()
        with db.lease("own") as own:
            for put in db.put, own.put, partial(Context().run, own.put):
                with suppress(bucketlog.LeaseLost):
                    put("k", 1)
            with db.unfenced():
                db.put("unrelated", 1)

    with suppress(bucketlog.LeaseLost), db.lease("x"):
        (thread := threading.Thread(target=work)).start()
        db.break_lease("x")
    is_lost.set()
    thread.join()
    assert (db.get("k").value, db.get("unrelated").value) == (None, 1)


def test_a_plain_greenlet_writes_after_a_loss_only_under_a_lease_or_unfenced(db):
    def unrelated():
        with db.lease("mine") as lease:
            older.parent.switch()
            db.add("n")
            lease.add("n")
        with db.lease("fresh") as lease:
            db.add("n")
            greenlet(lease.add).switch("n")
        with db.unfenced():
            db.add("n")

    (older := greenlet(unrelated)).switch()
    with suppress(bucketlog.LeaseLost), db.lease("x"):
        left_behind = greenlet(lambda: db.add("n"))
        db.break_lease("x")
    with pytest.raises(bucketlog.LeaseLost):
        left_behind.switch()
    older.switch()
    assert db.get("n").value == 5
