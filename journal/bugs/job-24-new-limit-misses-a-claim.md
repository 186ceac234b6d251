# job-24: two jobs run under a new `limit = 1`

State: fixed

Found by: the `jobs` tester, a model.

Showed: A job that started just as the limit was set was never counted.

Cause: The commit that set the limit counted the running jobs that its plan had seen.

Fix: That commit only marks the limit as new, and the next one that reads it counts. See
[pipelines](../pipelines.md#gates-that-shut-again).

Cost: None known.

Test: `test_a_new_limit_is_set_at_the_first_try_and_counts_a_job_that_started_meanwhile` in
`tests/jobs/test_job_limits.py`. It fails without the mark.
