# job-10: a call that keeps the GIL costs its job the lease

State: open

Found by: the `suspects` tester, a model.

Showed: A job's callable that keeps the GIL for longer than the TTL in one call loses its lease, and the job starts
again.

Cause: Renewals run on a thread of the same process (`leases/side_loop.py`), which needs the GIL.

No fix has been made. Meanwhile: Define it as a `command` or `"module:name"`, or raise the TTL.

Test: `test_a_call_that_keeps_the_gil_costs_no_lease`, in `tests/known_issues/`, expected to fail.
