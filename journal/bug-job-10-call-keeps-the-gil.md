# job-10: a call that keeps the GIL costs its job the lease

State: partly fixed

Found by: the `suspects` tester, a model.

Showed: A job's callable that keeps the GIL for longer than the TTL in one call loses its lease, and the job starts
again.

Cause: Renewals run on a thread of the same process (`leases/side_loop.py`), which needs the GIL.

Fix: A runner of callables starts a stand-in process, and sends it ticks. While its renewals are starved (standin-01), and
it is neither dead nor paused, the stand-in changes the heartbeats of its jobs, so nobody takes them. That moves no
deadline, so safety does not rest on it: the leases still lapse, and the jobs regain them as after an outage. After ten
TTLs it keeps only a sole callable. A job that is cancelled and under no limit (standin-11) is let go, and a retry of it
does not wait for its code.

Still open: If the GIL is kept for over ten TTLs, the runner's jobs start again, other than a sole callable. A hang looks
like a long call, so keeping them all without end lets one job hold the others for ever (standin-05). Keeping only the
culprit needs the GIL's holder, which Python does not tell another process. `/proc` only hints at it: a thread that waits
for a lock looks the same with the GIL and without.

Cost: One more Python process for each such runner. It needs Linux's `/proc`, and credentials that another process can
find. The other jobs of a runner that hangs with the GIL are taken over ten TTLs late, whatever their timeouts. A sole
callable with no `timeout` stays `running` until its runner is killed, or it is cancelled and under no limit.
A `db.lease` block outside a job is not covered, as the manual says.

Later: This fix also brought standin-04, standin-07, standin-08 and standin-09.

Test: `test_a_call_that_keeps_the_gil_costs_no_job`, the two after it and
`test_a_call_that_keeps_the_gil_beside_another_callable_costs_neither_job`, in `tests/cli/test_cli_blocked_runners.py`. For
the rest, `test_a_call_that_keeps_the_gil_beside_another_callable_costs_no_lease`, in `tests/known_issues/`, expected to fail.
