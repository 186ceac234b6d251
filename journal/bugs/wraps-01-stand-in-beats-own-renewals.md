# wraps-01: the stand-in makes its own runner's renewals fail

State: fixed

Found by: a tester, a model.

Showed: Beside calls that each kept the GIL for 0.7 s, leases lapsed that 0.2.1 had kept, and the jobs later started again.

Cause: From half a TTL on, the stand-in changed heartbeats whose slow renewals were on their way, which were then refused.
It came with the fix to standin-01.

Fix: Unless the runner is silent or its jobs hold a lock (shift-01), the stand-in waits until the last quarter of the TTL, or
its last second (shift-03).

Cost: It then has less time to spare on a slow bucket. It still beats a renewal that would have landed in that quarter, and
any slow one while a job holds a lock.

Later: The [renewer](../renewer.md) has replaced the stand-in.

Test: `test_renewals_that_are_slow_but_in_time_cost_no_lease`, in `tests/cli/test_cli_blocked_runners.py`.
