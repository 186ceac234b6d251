# hang-27: `work --until-idle` waits for a delayed job that a rewind has cancelled

State: fixed

Found by: the tester `earlier`, a model.

Showed: With no job pending, the runner did not exit. The job had a `limit`.

Cause: A rewind cancels the job but leaves its delay's hold, which the runner counted as work.

Fix: A delay counts only while its job is pending.

Cost: None known.

Test: `test_until_idle_does_not_wait_for_a_job_that_a_rewind_cancelled` in `tests/jobs/test_job_starts.py`.
