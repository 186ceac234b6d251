"""A block that is left unseen."""

from contextlib import ExitStack, suppress

from open_bugs import expect, open_bug
from support.lost_leases import OutOfTime, raise_at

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
