"""Open bugs of a Python program that has no renewer, or has one that it does not expect."""

import sys

import pytest
from open_bugs import expect, open_bug
from support.shell import PATIENCE_S

HOLDER = """
import ctypes, sys, bucketlog
sys.frozen = True  # as when it is packaged
try:
    with bucketlog.open() as db, db.lease("x", ttl=3):
        print("held")
        ctypes.PyDLL(None).sleep(4)
        db.put("k", 1)
except bucketlog.LeaseLost:
    print("lost")
"""


@open_bug("renewer-08")
def test_a_program_that_can_have_no_renewer_keeps_its_lease_through_a_call_that_keeps_the_gil(cli):
    printed, errors = cli.start(command=[sys.executable, "-c", HOLDER]).communicate(timeout=PATIENCE_S)
    assert b"held" in printed and b"Traceback" not in errors, errors
    expect(b"lost" not in printed, "the lease was lost")


SUBREAPER = """
import contextlib, ctypes, os, bucketlog
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)
with bucketlog.open() as db, db.lease("x"), contextlib.suppress(ChildProcessError):
    print("held")
    os.waitpid(-1, os.WNOHANG)
    print("has a child")
"""


@open_bug("dune-05")
@pytest.mark.skipif(sys.platform != "linux", reason="there is a renewer only on Linux")
def test_a_holder_that_adopts_orphans_has_no_child_to_wait_for(cli):
    printed, errors = cli.start(command=[sys.executable, "-c", SUBREAPER]).communicate(timeout=PATIENCE_S)
    assert b"held" in printed and b"Traceback" not in errors, errors
    expect(b"has a child" not in printed, "a wait for all children would never end")
