# fresh-01: nothing tells of a queue that no runner serves

State: fixed

Found by: a tester, a model, in the [newcomer's check](../a-newcomer.md).

Showed: Definitions named queues, and two runners were started with a bare `work`. No job of those queues started, and for five minutes the page's Health and `status` would list no problem.

Cause: A runner serves only `default` unless it is told otherwise. The shortened manual left that to `--help`, and a wait was listed only after five minutes, whatever its reason.

Fix: The manual says so, and a runner's first line names its queues. A ready job that no runner can take is listed after a minute, as an overdue schedule is, with the command that serves it.
Serving every queue in the file was not chosen: machines share one file, and queues are how work is kept from some of them.

Cost: An autoscaler that takes over a minute to start a runner now shows as a backlog.

Test: `test_a_job_that_no_runner_serves_is_listed_long_before_one_whose_runner_is_busy` in `tests/jobs/test_job_problems.py`.
