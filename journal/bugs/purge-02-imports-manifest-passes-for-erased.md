# purge-02: a recovery deletes the history since an erasure that had finished

State: fixed

Found by: a tester of the fix of rescue-03, a model, before any release had the fault.

Showed: An erasure kept an import's snapshot as the oldest. A later `recover` said that the place held erased values, and
deleted every older object.

Cause: An import's manifest is named by the round at which its upload began. If a round with no commit came during the
upload, that name is below the erasure's last round, like those that it deletes.

Fix: The erasure notes the lower of the two rounds. No record changed between them, or it would have taken a new snapshot.

Test: `test_a_recovery_in_place_keeps_the_history_since_an_erasure_that_kept_an_imports_snapshot`, in
`tests/copies/test_erasure_after_recovery.py`.
