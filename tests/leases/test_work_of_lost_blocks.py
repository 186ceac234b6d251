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
import _thread, bucketlog, contextlib, os, time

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

def after(block):
    said.clear()
    with contextlib.suppress(bucketlog.LeaseLost), db.lease("x"):
        {start}
        block()
    db.forget_lost_leases()
    open("go", "w").close()
    while not said:
        time.sleep(0.01)
    os.remove("go")
    return said[0]

with bucketlog.open() as db:
    said = []
    print(after(lambda: None), after(lambda: db.break_lease("x")))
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
        ("import gevent", "gevent.get_hub().threadpool.spawn(write)"),
    ],
)
def test_a_lost_blocks_thread_of_any_kind_stays_refused_once_the_loss_is_forgotten(url, tmp_path, first, start):
    bucketlog.init(url, tmp_path)
    program = [sys.executable, "-c", first + HOLDER.format(start=start)]
    assert subprocess.check_output(program, cwd=tmp_path, text=True, timeout=100) == "saved refused\n"


def test_a_link_that_is_older_than_the_lost_block_writes_once_the_loss_is_forgotten(url, tmp_path):
    bucketlog.init(url, tmp_path)
    holder = HOLDER.format(start="pass").replace("said.clear()", "said.clear(); gevent.spawn(wait).link(linked)")
    program = [sys.executable, "-c", PATCHED + "; linked = lambda _: write()" + holder]
    assert subprocess.check_output(program, cwd=tmp_path, text=True, timeout=100) == "saved saved\n"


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
    db.forget_lost_leases()
    is_lost.set()
    thread.join()
    assert (db.get("k").value, db.get("unrelated").value) == (None, 1)


def test_a_lost_blocks_plain_greenlet_stays_refused_but_its_holder_and_a_later_one_do_not(db):
    def hold():
        with suppress(bucketlog.LeaseLost), db.lease("x"):
            work = greenlet(lambda: db.put("k", 1))
            db.break_lease("x")
        greenlet(db.forget_lost_leases).switch()
        with pytest.raises(bucketlog.LeaseLost):
            work.switch()
        db.put("holder", 1)
        greenlet(lambda: db.put("later", 1)).switch()

    greenlet(hold).switch()
    assert [record.key for record in db.scan()] == ["holder", "later"]


def test_forgetting_a_loss_refuses_no_greenlet_that_has_its_own_lease_or_forgets_it_too(db):
    def unrelated():
        with db.lease("mine") as lease:
            older.parent.switch()
            db.add("n")
            lease.add("n")
        with db.lease("fresh") as lease:
            db.add("n")
            greenlet(lease.add).switch("n")
        db.forget_lost_leases()
        db.add("n")

    (older := greenlet(unrelated)).switch()
    with suppress(bucketlog.LeaseLost), db.lease("x"):
        db.break_lease("x")
    db.forget_lost_leases()
    older.switch()
    assert db.get("n").value == 5
