"""Work that a block starts unseen, and a block that is left unseen."""

import subprocess
import sys
from contextlib import ExitStack, suppress

from greenlet import greenlet
from leases.test_leaving_blocks import OutOfTime, raise_at
from leases.test_work_of_lost_blocks import HOLDER, PATCHED
from open_bugs import expect, open_bug

import bucketlog


@open_bug("labels-01")
def test_a_lost_blocks_plain_greenlet_stays_refused(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        with suppress(bucketlog.LeaseLost), db.lease("x"):
            work = greenlet(lambda: db.put("k", 1))
            db.break_lease("x")
        db.forget_lost_leases()
        with suppress(bucketlog.LeaseLost):
            work.switch()
        expect(db.get("k").value is None, "its write was saved")


@open_bug("isle-05")
def test_a_lost_blocks_gevent_link_stays_refused(url, tmp_path):
    bucketlog.init(url, tmp_path)
    program = PATCHED + HOLDER.format(start="gevent.spawn(bool).link(lambda _: write())")
    said = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, text=True, timeout=100)
    assert said.startswith("saved ")
    expect(said == "saved refused\n", "its write was saved")


@open_bug("leaving-01")
def test_a_stack_that_is_interrupted_leaves_its_block(url, tmp_path):
    bucketlog.init(url, tmp_path)
    with bucketlog.open(tmp_path) as db:
        with suppress(OutOfTime), ExitStack() as stack:
            lease = stack.enter_context(db.lease("x"))
            raise_at(0)
        with stack:
            expect(lease.is_lost, "the lease is still renewed")
