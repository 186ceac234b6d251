# wrong-15: `sync --to` succeeds for a commit that a recovery lost

State: partly fixed

**Found by:** the `leads` tester, a model.

**Showed:** `sync --to 2` exited with 0, and the next read gave the value from before commit 2.

**Cause:** It compared numbers, and a recovery jumps over those that it lost.

**Fix:** It raises `HistoryGone` if the number lies between a recovery's fork and its commit. A recovery that found no
index knows nothing of earlier recoveries, so their gaps are then forgotten.

**Cost:** One more GET, only in a store that has been recovered and is past that commit.

**Test:** `tests/checkout/test_own_writes.py`, `test_a_wait_for_a_commit_that_a_recovery_left_out_fails`.

**Still open.** After two recoveries from a lost `head`, `sync --to` can succeed for a commit that the first one lost.
In `tests/known_issues/`, `test_a_wait_for_a_commit_that_the_first_of_two_recoveries_lost_fails` is expected to fail.
