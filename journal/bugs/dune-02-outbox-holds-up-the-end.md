# dune-02: a runner's end waits a timeout for each job whose output is unsent

State: fixed

Found by: the tester `dune`, a model.

Showed: With uploads refused and four such jobs, an idle `work --until-idle` took four timeouts.

Cause: The fix of loss-47 tried every file, even after one had failed.

Fix: A pass ends at its first failure, and takes the files in a random order.

Cost: While uploads are refused, such a runner still ends one timeout late.

Test: `test_a_backlog_that_the_bucket_refuses_does_not_hold_up_a_runners_end` in `tests/jobs/test_job_late_output.py`.
