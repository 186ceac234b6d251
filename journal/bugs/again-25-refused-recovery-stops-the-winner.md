# again-25: of two recoveries at once, the refused one stops the store

State: fixed

Found by: a tester of recent fixes, a model.

Showed: On MinIO, the bucket lost everything, and two checkouts recovered at once. The one that was ahead won, and its
next write stopped the store. No release has this.

Cause: The one that was behind took its rival's snapshot, so its end mark had the name of the spare of the rival's opening
round.

Fix: As for [again-21](again-21-end-mark-stops-a-finished-move.md), if the local copy is at the first object of a
lineage that follows a recovery, and holds no round.

Cost: The same window, between the look and the swap.

Test: `test_a_recovery_that_loses_to_one_further_ahead_does_not_stop_the_store`, in `tests/copies/test_late_spares.py`.
