# job-10: a call that keeps the GIL costs its job the lease

State: fixed

Found by: the `suspects` tester, a model.

Showed: A job's callable that keeps the GIL for longer than the TTL in one call loses its lease, and the job starts
again.

Cause: Renewals ran on a thread of the same process, which needs the GIL.

Fix: A [renewer process](../renewer.md) writes the heartbeats, for as long as the runner is neither dead nor paused.

Failed attempt: A *stand-in* process changed the heartbeats when the runner seemed starved, for ten TTLs. It brought the bugs
standin-01 to standin-12, and jobs still started again after those TTLs.

Cost: A hang looks like a long call, and Python does not tell another process which thread has the GIL. So only a `timeout`
decides: a runner that hangs with the GIL keeps its other callables until it is killed ([job-51](job-51-hung-runner-keeps-its-other-jobs.md)).

Test: `test_a_call_that_keeps_the_gil_costs_no_job` and `test_a_call_that_keeps_the_gil_for_over_ten_ttls_starts_no_callable_again`,
in `tests/cli/test_cli_blocked_runners.py`.
