# fir-05: a takeover under a standing clock passes for a release, if that clock then gains time

State: fixed

Found by: a tester, a model. It is what [review-03](review-03-takeover-under-a-standing-clock.md) left.

Showed: Of 275 simulated takeovers that came before a block's end, 19 let the old holder's later write through. In each, both its clocks had stood still, its clock ran 2% fast, and it was cut off for 100 or 400 s. With a true rate none did.

Cause: The block's end is dated by the bucket's date, less the time since on the holder's clock. A clock that gains puts it too early.

Fix: Only 96% of the time since counts, as for other ages.

Cost: An unanswered release that did not land becomes a loss if its holder is then cut off for over about ten minutes. That is safe, and 0.4.0 took every one for a loss.

Test: `test_a_takeover_under_a_standing_clock_is_a_loss_though_that_clock_then_runs_fast`, in `tests/leases/test_unanswered_releases.py`.
