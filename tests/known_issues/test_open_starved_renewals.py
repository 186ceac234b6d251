"""An open bug in which a lease is lost with a healthy bucket, while its code goes on."""

import sys

from cli.shell import PATIENCE_S
from open_bugs import expect, open_bug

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
