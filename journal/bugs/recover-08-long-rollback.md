# recover-08: after a long rollback and one write, checkouts that are only behind exit 10

State: fixed

Found by: the tester of the fixes to `recover`, a model.

Showed: The bucket went back 2,500 commits and took one write. After `recover --discard`, a checkout at commit 1 was
said to have diverged.

Cause: The recovering checkout's rounds did not reach back to the fork, so every round was disputed.

Fix: Rounds dated over a second before its last one are from before the rollback, and are not disputed. That proves
nothing, so a checkout at one of them keeps its old copy as it catches up.

Cost: None known.

Test: `test_a_long_rollback_disputes_only_the_rounds_since`, in `tests/copies/test_left_out.py`.
