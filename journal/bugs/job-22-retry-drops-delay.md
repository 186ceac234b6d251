# job-22: a delayed job that is retried with its dependency runs at once

State: fixed

Found by: the tester `field`, a model.

Showed: A deploy that was submitted with a delay of 8 hours ran seconds after `job retry --since 1h`.

Cause: A job's `due_at` was dropped when it was cancelled, and every retry made a job due.

Fix: A job that ends without having started keeps its `due_at`, and a retry restores it. Only a retry of a pending job
ends a delay.

Cost: A cancelled job's record may have a `due_at`.

Test: `test_a_job_that_is_brought_back_waits_out_its_delay` in `tests/jobs/test_job_starts.py`.
