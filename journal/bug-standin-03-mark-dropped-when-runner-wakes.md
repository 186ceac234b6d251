# standin-03: a job that keeps the GIL past its timeout starts beside itself

State: partly fixed

Found by: a tester, a model.

Showed: The stand-in timed out a thread that kept the GIL. When that call returned, a retry started, though the thread
worked on.

Cause: On waking, the runner withdrew the timeout, and the stand-in took that for the code's end.

Fix: The stand-in keeps its lock until the code ends. But it now times out only code that blocks the loop: under a kept
GIL it failed innocent jobs (standin-04), since any thread may be the one that keeps it. Keeping such a job without end
brought standin-05. So a job that keeps the GIL past its timeout is let go, and starts again as in 0.2.0.

Cost: None against 0.2.0.

Test: `test_a_retry_still_waits_once_the_blocked_runner_has_woken` in `tests/cli/test_cli_blocked_runners.py`. For the
rest, `test_a_job_that_keeps_the_gil_past_its_timeout_is_not_started_beside_itself`, in `tests/known_issues/`, expected
to fail.
