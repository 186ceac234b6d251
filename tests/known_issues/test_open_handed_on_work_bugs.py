"""Open bugs in how a lease's block fences the work that it hands on."""

import sys

from open_bugs import expect, open_bug

import bucketlog

KEPT_SYSTEM = """
import functools, os, sys, bucketlog
put = functools.partial(os.system, f"{sys.executable} -m bucketlog put k 1")
with bucketlog.open() as db, db.lease("x"):
    db.break_lease("x")
    put()
"""


@open_bug("fences-08")
def test_a_program_that_is_started_by_a_system_kept_in_an_object_is_fenced(cli):
    _, errors = cli.start("-c", KEPT_SYSTEM, command=[sys.executable]).communicate(timeout=200)
    assert b"LeaseLost" in errors
    with bucketlog.open(cli.folder, max_staleness=0) as db:
        expect(not db.get("k").exists, "it saved a write after the lease was lost")
