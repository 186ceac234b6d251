# job-06: a job with 1,600 large dependants ends three runners, and is lost

State: fixed

Found by: the tester `jobs`, a model.

Showed: Each dependant had 95,000 bytes of arguments. The job exited 0 three times, and its runner exited 2 each time.

Cause: The commit that ends a job released up to 6,000 changes' worth of others, whatever their size, and so passed the
limit of a commit. The chores that end delays, recall jobs and requeue orphans had no bound on bytes either.

Fix: Each stops at 8 MiB of jobs' records, and the chore does the rest.

Cost: None known.

Test: `test_jobs_too_large_for_one_commit_are_released_in_several` in `tests/jobs/test_job_failures.py`.
