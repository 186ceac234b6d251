"""Open bugs in which a lease is lost with a healthy bucket, while its code goes on."""

import sys

import pytest
from cli.shell import PATIENCE_S
from open_bugs import expect, open_bug

HOLDER = """
import ctypes, bucketlog
try:
    with bucketlog.open() as db, db.lease("x", ttl=3):
        print("held")
        ctypes.{library}(None).sleep(4)
        db.put("k", 1)
except bucketlog.LeaseLost:
    print("lost")
"""


def expect_it_keeps_its_lease(cli, program):
    printed, errors = cli.start(command=[sys.executable, "-c", program]).communicate(timeout=PATIENCE_S)
    assert b"held" in printed and b"Traceback" not in errors, errors
    expect(b"lost" not in printed, "the lease was lost")


@open_bug("renewer-08")
def test_a_program_of_few_threads_keeps_its_lease_through_a_call_that_keeps_the_gil(cli):
    expect_it_keeps_its_lease(cli, HOLDER.format(library="PyDLL"))


@open_bug("other-11")
def test_a_greenlet_that_does_not_yield_keeps_its_lease(cli):
    pytest.importorskip("gevent")
    expect_it_keeps_its_lease(cli, "from gevent import monkey; monkey.patch_all()" + HOLDER.format(library="CDLL"))
