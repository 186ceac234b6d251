# job-21: `job retry --since` misses a job that a long dependency has just cancelled

State: fixed

Found by: the tester `earlier`, a model.

Showed: The dependency was retried, and the deploy that its failure had cancelled was not.

Cause: The filter went by a job's submission and its attempts, and this job had none.

Fix: A job that was cancelled before it started has ended when its keeping began.

Cost: None known.

Test: `test_retry_since_takes_a_job_that_a_long_dependency_has_just_cancelled` in `tests/jobs/test_job_starts.py`.
