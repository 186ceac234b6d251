# hang-27: until idle after a rewind

State: open

Found by: the `earlier`, `jobs` and `operator` testers, which are models.

Showed: `work --until-idle` waits for a delayed job with a `limit` that a rewind has cancelled.

Cause: A rewind cancels the job but leaves its hold, which `jobs/hold_board.py` counts as pending.

No fix has been made. Meanwhile: Cancel such jobs before a rewind.

Test: `test_until_idle_does_not_wait_for_a_job_that_a_rewind_cancelled`, in `tests/known_issues/`, expected to fail.
