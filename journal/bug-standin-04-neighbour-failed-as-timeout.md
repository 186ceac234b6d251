# standin-04: a job is timed out for a neighbour that kept the GIL

State: fixed

Found by: a tester, a model.

Showed: While one callable kept the GIL past the TTL, another of that runner was failed for its `timeout`.

Cause: The stand-in timed out every overdue callable by the wall clock, and cannot tell the culprit. It came with the
fix to job-10.

Fix: It times out nothing while the GIL is kept, and acts only for a runner's sole callable.

Cost: Parts of job-10 and hang-17 are open again.

Test: `test_a_job_is_not_timed_out_for_a_neighbour_that_keeps_the_gil` in `tests/cli/test_cli_blocked_runners.py`.
