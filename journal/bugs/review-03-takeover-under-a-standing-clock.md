# review-03: a lease that was taken over under a standing clock passes for one that ended in time

State: fixed

Found by: a model, as it made [loosened tests](../loosened-tests.md#changes-between-040-and-050) strict again.

Showed: A machine was paused with both its clocks, and its lease was taken over. It woke, left the block, and its release met an outage. Its next write overwrote the new holder's. Release 0.4.0 took each unanswered release for a loss.

Cause: Past the deadline, any ending but a break was taken to have come after the block's.

Fix: It is a loss unless the holder's own release ended the grant, or the log dates the ending over 2 s after the block's. That one is dated by the bucket's present date, less the time since.
A date that leaps ahead meanwhile can make a needless loss, and so can a takeover within about 4 s of the block's end, which takes a TTL of a few seconds.

The first fix gave the dates' 2 s of error to the holder, and so let through a takeover just before the block's end. Doubt now counts against it.

Test: `test_it_is_a_loss_if_it_was_taken_over_while_the_holders_clock_stood`, in `tests/leases/test_unanswered_releases.py`.
