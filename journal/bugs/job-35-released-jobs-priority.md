# job-35: jobs that one job releases start against their priority

State: fixed

Found by: the tester `jobs`, a model.

Showed: One job's end released priorities 100 and -100, and the lower ran first.

Cause: The completion carried the claim of the first of them by id.

Fix: It takes the one with the highest priority.

Cost: None known.

Test: `test_jobs_that_are_released_together_start_by_priority` in `tests/jobs/test_job_starts.py`.
