# wrong-15: `sync --to` succeeds for a commit that a recovery lost

State: fixed

Found by: the `leads` tester, a model.

Showed: `sync --to 2` exited with 0, and the next read gave the value from before commit 2. After the first fix it still
did, if a second recovery had found no index.

Cause: It compared numbers, and a recovery jumps over those that it lost.

Fix: It raises `HistoryGone` if the number lies between a recovery's fork and its commit. Each recovery copies the forks
among the records, for the next. If the numbers show a recovery that is forgotten all the same, as one by 0.2.0 may be,
a commit from before it raises `HistoryGone` too, saying that nothing can tell.

Cost: One more GET, only in a store that has been recovered and is past that commit. If a recovered store is lost whole,
and is recovered again from a checkout that never saw it, nothing shows which numbers the first recovery gave out.

Test: `test_a_wait_for_a_commit_that_a_recovery_left_out_fails`, in `tests/checkout/test_own_writes.py`, and
`test_a_wait_for_a_commit_that_the_first_of_two_recoveries_lost_fails`, in `tests/copies/test_earlier_recoveries.py`.
