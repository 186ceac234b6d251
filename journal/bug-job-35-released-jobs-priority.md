# job-35: released jobs priority

State: open

Found by: the `jobs` tester, a model.

Showed: When one job releases several, the first to start may not have the highest priority.

Cause: `jobs/runner.py` claims a released job in the commit that ends its dependency, without comparing priorities.

No fix has been made. Meanwhile: Use `after` where order matters.

Test: `test_jobs_that_one_job_releases_start_by_priority`, in `tests/known_issues/`, expected to fail.
