# standin-01: a series of calls that keep the GIL starts a job twice

State: fixed

Found by: a tester, a model.

Showed: A job's callable that makes call after call that keeps the GIL for a second or two loses its lease, and starts
again.

Cause: The stand-in acted only when the runner's ticks stopped. Between such calls a tick gets through, and a renewal
does not.

Fix: A tick says when the runner's leases were last renewed. The stand-in acts while a renewal is half a TTL old and the
runner's loop runs late. Lateness alone would disturb healthy renewals, and an old renewal alone is an ordinary outage.

Cost: The leases still lapse, so the runner's commands are frozen and its jobs' writes wait until the series ends. In an
outage, the stand-in of a runner whose loop runs late tries each heartbeat too, once a second at the default TTL.

Test: `test_a_series_of_calls_that_keep_the_gil_costs_no_job` in `tests/cli/test_cli_blocked_runners.py`.
