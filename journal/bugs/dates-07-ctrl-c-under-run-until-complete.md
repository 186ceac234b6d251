# dates-07: a write that Ctrl-C left on a stopped loop lands on the next

State: fixed

Found by: a tester of the fixes, a model.

Showed: After Ctrl-C under `run_until_complete`, the interrupted put landed on top of the clean-up's blocking put.

Cause: That call leaves its task as it was, so no doubt was noted.

Fix: A write first settles what its process has sent to the checkout from any loop that is not running.

Cost: A program that runs its loop in spells, and makes blocking writes between them, has its async writes sent again.

Later: Testers found a regression and a gap in this fix: third-01 and third-02.

Test: `test_a_write_that_a_stopped_loop_has_left_is_settled_before_the_next`, in `tests/writer/test_interruptions.py`.
