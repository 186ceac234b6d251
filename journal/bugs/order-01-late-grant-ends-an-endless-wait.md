# order-01: one late grant ends a wait that has no limit

State: fixed

Found by: mixed seed 18 of the simulation, under the first attempt at [pond-02](pond-02-overlapping-writes-out-of-order.md).
That attempt only changed the timing: the failing process never waited for a key.

Showed: `lock` without `-w`, or `db.lease(wait=None)`, raised "the grant came too late to use" on a bucket that worked. In
the seed, the grant took 3.7 s of the 4 that the simulation allows. On real processes, `lock --ttl 3` exited with 7 after
three seconds of slow PUTs and failed renewals.

Cause: An endless wait gives up at a failure unless it has met a holder, so that a bucket that never worked is reported. A
late grant counted as such a failure, though it shows that the bucket works. A wait with a limit tried again.

Fix: After a late grant, an endless wait tries again for as long as the database's timeout. The same `lock` then ran its command.

Cost: If the link is too slow for the TTL, the error comes a timeout later.

Test: `tests/leases/test_late_grants.py`.
