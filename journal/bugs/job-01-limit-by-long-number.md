# job-01: one job's `limit_by` number ends every runner

State: fixed

Found by: the tester `jobs`, a model.

Showed: A delayed job whose argument was 1799243924.123456789 ended each runner, and each that was started afterwards.

Cause: The gate's hash could not encode an `ExactFloat`, and any unexpected exception in a chore ended the runner.

Fix: Such a number is hashed as its nearest float, so stored hashes are unchanged. A task of a runner that raises is
logged and tried again after a pause, and so is the sweeper, which used to die unseen. Only errors that a person must
mend, such as `NotLive`, end the runner.

Cost: Numbers that differ only past a float's digits share a limit.

Test: `test_a_limit_by_a_number_with_many_digits`, `test_a_chore_that_raises_is_tried_again_while_jobs_go_on` and
`test_a_sweeper_that_raises_starts_again` in `tests/jobs/test_job_failures.py`.
