# leak-14: refused recovery

State: open

Found by: the `operator` tester, a model.

Showed: An erased value stays in what a refused `recover` had uploaded.

Cause: `resets/recovery.py` uploads a snapshot under a new lineage, and an erasure does not delete the objects of a
lineage that never began.

No fix has been made. Meanwhile: Run one `recover` at a time.

Test: `test_an_erasure_reaches_what_a_refused_recovery_uploaded`, in `tests/known_issues/`, expected to fail.
