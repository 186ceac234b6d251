# standin-11: cancelling a job that keeps the GIL lets the next under its limit start beside it

State: fixed

Found by: a tester, a model.

Showed: Under `limit = 1`, the next job started on another runner 21 s before the cancelled one's code could end.

Cause: The stand-in let every cancelled job go, so its lease expired and its turn was returned. And a runner whose
lease had lapsed, for that or in an outage, never took a new one for a cancelled job.

Fix: The stand-in keeps a cancelled job that holds a turn under a limit, and the runner regains it while the code runs
on. The code's writes stay refused. What the stand-in never keeps is in job-10.

Cost: If such a job hangs with the GIL and has no `timeout`, its turn is free only once its runner is killed, as with any
thread that hangs.

Test: `test_a_job_that_is_cancelled_as_it_keeps_the_gil_keeps_its_turn_under_a_limit` in
`tests/cli/test_cli_blocked_runners.py`, and
`test_cancelled_code_that_runs_on_keeps_its_turn_after_its_lease_has_lapsed` in `tests/jobs/test_job_failures.py`.
