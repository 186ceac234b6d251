# runs-02: a new limit does not count the thread of a job that has ended

State: fixed

Found by: a developer, a model.

Showed: A job had timed out and its code ran on. `limit = 1` was applied, and the next job started beside it.

Cause: A new limit gave permits only to jobs with claims.

Fix: It gives them to jobs with a straggler's mark too.

Test: `test_a_new_limit_counts_code_that_runs_on` in `tests/jobs/test_job_overlap.py`.
