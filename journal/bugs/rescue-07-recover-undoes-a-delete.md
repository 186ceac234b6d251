# rescue-07: a second `recover` undoes a delete that the first one's snapshot holds

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a rollback, a recovery and a loss of `head`, `recover` in another checkout exited 0, and a deleted record
was back.

Cause: The fix of last-01 took a recovery's snapshot for an ancestor by its records, in which a delete of the newest
leaves no trace.

Fix: That shortcut is gone.

Cost: See last-01.

Test: `test_a_delete_that_only_an_earlier_recoverys_snapshot_holds_is_not_undone_unasked`, in
`tests/copies/test_earlier_recoveries.py`.
