# renewer-06: in a control group, a runner's jobs starve its renewer

State: fixed

Found by: CI, in the test of [ledger-04](ledger-04-saturated-host-restarts-jobs.md).

Showed: With 64 computing jobs on one core and a TTL of 3 s, most leases lapsed and were granted again, up to four times. No job started twice.

Cause: The renewer got a fifth of the CPU that it needed.

Fix: A runner's jobs [share one heartbeat](../shared-heartbeats.md). The [first fix](../admission.md) hung jobs that wait for one another.

Test: `tests/cli/test_cli_crowded_runners.py`, and ledger-04's.
