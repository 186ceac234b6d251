# other-05: setting a limit on a busy job ends the runner

State: fixed

Found by: the `jobs` tester, a model.

Showed: In some runs a new runner exited, with a healthy bucket, and the limit was not set.

Cause: The commit that set the limit rested on every running job, and lost each race with their ends.

Fix: It rests only on the limit's own record. See [job-24](job-24-new-limit-misses-a-claim.md).

Cost: None known.

Test: `test_a_new_limit_is_set_at_the_first_try_and_counts_a_job_that_started_meanwhile` in
`tests/jobs/test_job_limits.py`. It fails if that commit expects the running jobs.
