# job-61: a runner marks the hour's pruning, and exits before it has pruned

State: fixed

Found by: a tester, a model.

Showed: With 105,000 jobs in the ledger, an expired one outlived a throw-away runner and 20 s of a steady one.

Cause: The mark is written first, and the runner cancelled the rest as it left.

Fix: A runner finishes the pruning that it has begun, even if it is drained. Only a stop or a kill puts it off for the
hour.

Cost: Once an hour, one runner's exit may wait for the scan.

Test: `test_a_runner_finishes_the_pruning_that_it_has_begun`, in `tests/jobs/test_job_throw_away_runners.py`.
