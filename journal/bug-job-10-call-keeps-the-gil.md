# job-10: a call that keeps the GIL costs its job the lease

State: partly fixed

Found by: the `suspects` tester, a model.

Showed: A job's callable that keeps the GIL for longer than the TTL in one call loses its lease, and the job starts
again.

Cause: Renewals run on a thread of the same process (`leases/side_loop.py`), which needs the GIL.

Fix: A runner of callables starts a stand-in process, and a thread sends it a tick four times a second. While the ticks
stop and the runner is neither dead nor paused, the stand-in changes the heartbeat of the runner's sole callable, so
nobody takes that job. That moves no deadline, so safety does not rest on it: the lease still lapses, and the job regains
it as after an outage. A job that is past its timeout (standin-03), or cancelled and under no limit (standin-11), is let
go, and a retry of it does not wait for its code.

Still open: While several callables run, none is kept. Keeping all of a runner's jobs was tried, and one that hung then
held the others for ever (standin-05). A series of shorter calls is standin-01.

Cost: One more Python process for each such runner. It needs Linux's `/proc`, and credentials that another process can
find. A hang with the GIL looks like a long call, so a sole callable with no `timeout` then stays `running` until its
runner is killed, or it is cancelled and under no limit.
A `db.lease` block outside a job is not covered, as the manual says.

Later: This fix also brought standin-04, standin-07, standin-08 and standin-09.

Test: `test_a_call_that_keeps_the_gil_costs_no_job` and the two after it, in `tests/cli/test_cli_blocked_runners.py`. For
the rest, `test_a_call_that_keeps_the_gil_beside_another_callable_costs_no_lease`, in `tests/known_issues/`, expected to fail.
