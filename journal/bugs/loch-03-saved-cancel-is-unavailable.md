# loch-03: a saved `cancel` or `retry` raised `Unavailable`

State: fixed

Found by: the tester `loch`, a model. 0.3.0 has it too.

Showed: On a full link the commit was saved before the copy had caught up. An outage then failed the read of the job, and
the error said that nothing had been written.

Cause: Only `change_many` guarded the read after its commit. `break_lease` did not either.

Fix: All three read within `reading_back`, which raises `Unfinished`.

Test: `test_a_saved_change_that_cannot_be_read_back_is_unfinished`, in `tests/jobs/test_job_batches.py`.
