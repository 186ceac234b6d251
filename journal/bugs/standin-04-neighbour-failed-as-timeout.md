# standin-04: a job is timed out for a neighbour that kept the GIL

State: fixed

Found by: a tester, a model.

Showed: While one callable kept the GIL past the TTL, another of that runner was failed for its `timeout`.

Cause: The stand-in timed out every overdue callable by the wall clock, and cannot tell the culprit. It came with the
fix to job-10.

Fix: While the GIL is kept, it times out only a runner's sole callable (standin-03).

Cost: Part of job-10 is open again.

Test: `test_a_job_is_not_timed_out_for_a_neighbour_that_keeps_the_gil` in `tests/cli/test_cli_blocked_runners.py`.
