# job-53: a lease is renewed for ever if a signal's handler raises as its block ends

State: fixed

Found by: a tester, a model.

Showed: An idle worker still held its tasks' leases, five TTLs after their blocks were left.

Cause: Only the release stopped the renewals, and it had not begun. A job's lock also went on if its release was
cancelled at once.

Fix: `LeaseBlock.leave` has the loop give the lease up if no release began. `RegainedLease.abandon` always stops the
renewals. See [Leaving a block](../leaving-a-block.md).

Cost: None.

Test: `test_an_interrupted_end_of_a_block_stops_its_renewals_and_its_fence` in `tests/leases/test_leaving_blocks.py`.
