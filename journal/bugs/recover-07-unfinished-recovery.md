# recover-07: the snapshot of a recovery that never finished outranks later commits, and escapes erasure

State: fixed

Found by: the tester of the fixes to `recover`, a model.

Showed: A `recover` ended with exit 8, and the store went on without it. When `head` was later lost, a second one took
that snapshot in place of 11 later commits, and exited 0. An erasure also left its value in that snapshot.

Cause: The fix of loss-23 admitted such snapshots, and salvage took the highest round first. They are named above every
floor, where no collection looks.

Fix: They are now tried last, and anything dated later than the local copy counts as left out. An erasure lists them
before it commits its floor, and deletes them afterwards. A recovery that is still running sees that floor in `head`,
and gives up. It missed the upload of a recovery that lost to another, which is rescue-05.

Cost: The recovery of 0.2.0 would not give up, so uploads under ten minutes old are spared, and the erasure fails and
says to run it again. An erasure lists `lineages/` twice more. It leaves a lineage that has rounds, since they are saved
writes.

Test: `test_the_snapshot_of_an_unfinished_recovery_does_not_outrank_later_commits`, in `tests/copies/test_left_out.py`,
and the tests of an unfinished or overtaken recovery in
`tests/copies/test_erasure_after_recovery.py`.

Since [format 4](../format-4.md): Older releases cannot recover such a store, so an erasure spares no upload and need not be run again.
