"""Work that a block starts unseen, and a block that is left unseen."""

import ctypes
import subprocess
import sys
import threading
from contextlib import ExitStack, suppress

from greenlet import greenlet
from leases.test_leaving_blocks import OutOfTime, raise_at
from leases.test_work_of_lost_blocks import HOLDER, PATCHED
from open_bugs import expect, expect_no, open_bug

import bucketlog


@open_bug("leaving-01")
def test_a_stack_that_is_interrupted_leaves_its_block(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        with suppress(OutOfTime), ExitStack() as stack:
            lease = stack.enter_context(db.lease("x"))
            raise_at(0)
        with stack:
            expect(lease.is_lost, "the lease is still renewed")


@open_bug("labels-01")
def test_a_thread_that_a_lost_block_started_from_c_stays_refused(url, tmp_path):
    @ctypes.CFUNCTYPE(None, ctypes.c_void_p)
    def work(_):
        is_forgotten.wait(120)
        with suppress(bucketlog.LeaseLost):
            db.put("k", 1)

    libc, thread, is_forgotten = ctypes.CDLL(None), ctypes.c_void_p(), threading.Event()
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        with suppress(bucketlog.LeaseLost), db.lease("x"):
            assert libc.pthread_create(ctypes.byref(thread), None, work, None) == 0
            db.break_lease("x")
        db.forget_lost_leases()
        is_forgotten.set()
        libc.pthread_join(thread, None)
        expect(db.get("k").value is None, "its write was saved")


@open_bug("isle-05")
def test_a_lost_blocks_link_to_an_older_greenlet_stays_refused(url, tmp_path):
    bucketlog.init(url, tmp_path)
    program = PATCHED + HOLDER.format(start="older.link(lambda _: write())")
    program = program.replace("said.clear()", "said.clear(); older = gevent.spawn(wait)")
    said = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, text=True, timeout=100)
    assert said.startswith("saved ")
    expect(said == "saved refused\n", "its write was saved")


@open_bug("oxbow-04")
def test_a_plain_greenlet_that_is_older_than_the_lost_block_writes_once_the_loss_is_forgotten(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        older = greenlet(lambda: db.put("k", 1))
        with suppress(bucketlog.LeaseLost), db.lease("x"):
            db.break_lease("x")
        db.forget_lost_leases()
        with expect_no(bucketlog.LeaseLost):
            older.switch()
