# job-10: a call that keeps the GIL costs its job the lease

State: fixed

Found by: the `suspects` tester, a model.

Showed: A job's callable that keeps the GIL for longer than the TTL in one call loses its lease, and the job starts
again.

Cause: Renewals run on a thread of the same process (`leases/side_loop.py`), which needs the GIL.

Fix: A runner of callables starts a stand-in process, and a thread sends it a tick four times a second. While the ticks
stop and the runner is neither dead nor paused, the stand-in changes the heartbeats of its jobs, so nobody takes them.
That moves no deadline, so safety does not rest on it: the lease still lapses, and the job regains it as after an
outage. A cancelled job is let go.

Cost: One more Python process for each such runner. It needs Linux's `/proc`, and credentials that another process can
find. A `db.lease` block outside a job is not covered, as the manual says.

Test: `test_a_call_that_keeps_the_gil_costs_no_job` and the two after it, in `tests/cli/test_cli_blocked_runners.py`.
