# loss-04: an unknown write lands after its undo has found nothing to do

State: fixed

Found by: an earlier tester, a model.

Showed: `queue pause` ended unknown, `queue resume` found nothing to do, and the pause then landed.

Cause: Only a commit settled earlier doubts.

Fix: Already fixed for 0.2.0, and confirmed on real processes. A call that reads to see whether it need write settles
them first. It now also waits for a write that has only just been cancelled.

Cost: none known.

Test: `test_a_call_that_finds_nothing_to_do_straight_after_a_cancel_settles_the_cancelled_write` in
`tests/writer/test_interruptions.py`.
