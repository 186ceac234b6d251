# partway-01: after a saved batch, `cancel_many` raises an error that says nothing was written

State: fixed

Found by: a tester, a model, from the code.

Showed: With the error injected, `DiskError`, `Diverged` and `NotLive` came out as they were. So did any error in reading
the changed jobs back. `retry_many` shares the code.

Cause: Only three kinds of error were turned into `Unfinished`.

Fix: Every kind is.

Test: `test_no_error_after_a_saved_batch_says_that_nothing_was_written`.
