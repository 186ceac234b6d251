# standin-01: a series of calls that keep the GIL starts a job twice

State: open

Found by: a tester, a model.

Showed: A job's callable that makes call after call that keeps the GIL for a second or two loses its lease, and starts
again.

Cause: The stand-in acts only when the runner's ticks stop. Between such calls a tick gets through, and a renewal does
not.

No fix has been made. Meanwhile: Define it as a `command` or `"module:name"`.

Test: `test_a_series_of_calls_that_keep_the_gil_costs_no_lease`, in `tests/known_issues/`, expected to fail.
