# wraps-01: the stand-in makes its own runner's renewals fail

State: fixed

Found by: a tester, a model.

Showed: Beside calls that each kept the GIL for 0.7 s, leases lapsed that 0.2.1 had kept, and the jobs later started again.

Cause: From half a TTL on, the stand-in changed heartbeats whose slow renewals were on their way, which were then refused.
It came with the fix to standin-01.

Fix: Unless the runner is silent, the stand-in waits until the last fifteenth of the TTL, or its last second.

Cost: It then has little time to spare on a slow bucket, and can still beat a renewal that would only just have landed.

Test: `test_a_stand_in_leaves_renewals_alone_that_are_slow_but_in_time` in `tests/cli/test_cli_blocked_runners.py`.
