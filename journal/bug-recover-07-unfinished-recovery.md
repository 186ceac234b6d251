# recover-07: the snapshot of a recovery that never finished outranks later commits, and escapes erasure

State: partly fixed

Found by: the tester of the fixes to `recover`, a model.

Showed: A `recover` ended with exit 8, and the store went on without it. When `head` was later lost, a second one took
that snapshot in place of 11 later commits, and exited 0. An erasure also left its value in that snapshot.

Cause: The fix of loss-23 admitted such snapshots, and salvage took the highest round first. They are named above every
floor, where no collection looks.

Fix: They are now tried last, and anything dated later than the local copy counts as left out. The erasure is open: a
collector cannot tell such a snapshot from that of a recovery that is still running, and a recovery in doubt may yet
need it.

Cost: None known.

Test: `test_the_snapshot_of_an_unfinished_recovery_does_not_outrank_later_commits`, in `tests/copies/test_left_out.py`.
`test_an_erasure_reaches_what_an_unfinished_recovery_uploaded`, in `tests/known_issues/`, is expected to fail.
