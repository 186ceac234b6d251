# job-21: retry since

State: open

Found by: the `earlier` tester, a model.

Showed: `job retry --since` misses a job that a long dependency's failure has just cancelled.

Cause: The filter in `jobs/manage.py` goes by a job's submission and its attempts, and this job has had none.

No fix has been made. Meanwhile: Retry it by its id.

Test: `test_retry_since_takes_a_job_that_a_long_dependency_has_just_cancelled`, in `tests/known_issues/`, expected to
fail.
