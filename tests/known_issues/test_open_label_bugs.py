"""A block that is left unseen."""

from contextlib import ExitStack, suppress

from leases.test_leaving_blocks import OutOfTime, raise_at
from open_bugs import expect, open_bug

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
