# review-03: a lease that was taken over under a standing clock passes for one that ended in time

State: fixed

Found by: a model, as it made [loosened tests](../loosened-tests.md#changes-between-040-and-050) strict again.

Showed: A machine was paused with both its clocks, and its lease was taken over. It woke, left the block, and its release met an outage. Its next write overwrote the new holder's. Release 0.4.0 took each unanswered release for a loss.

Cause: Past the deadline, any ending but a break was taken to have come after the block's.

Fix: It is a loss if the log dates the ending over 2 s before the block's. That one is dated by the bucket's present date, less the time since. A takeover within those 2 s still passes, and a date that leaps ahead meanwhile can make a needless loss.

Test: `test_it_is_a_loss_if_the_lease_was_taken_over_while_the_holders_clock_stood`, in `tests/leases/test_unanswered_releases.py`.
