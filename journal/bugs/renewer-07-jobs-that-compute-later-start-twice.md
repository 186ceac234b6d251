# renewer-07: jobs start twice if hundreds wait at first and then all compute

State: fixed

Found by: a tester, a model.

Showed: A runner on one shared core took 250 commands that waited for a lock, at the default TTL. Once they all computed, a second
runner saw 221 leases expire, and had started 24 jobs again when the run was stopped. With 64 jobs at a TTL of 3 s, and with 128 at 5 s,
leases lapsed but no job started twice. Each is one run.

Cause: Each job added a lease to renew, and took a share of the core from the renewer. [Lowering commands' priority](../priority.md)
had no effect where Linux shares the cores by session.

Fix: A runner's jobs [share one heartbeat](../shared-heartbeats.md).

Test: `test_renewals_do_not_grow_with_the_leases` in `tests/leases/test_shared_heartbeats.py`. The workload itself is in
`tests/cli/test_cli_starved_holders.py`, which runs only with `OVERLOAD=1`. It passed alone, and beside eight busy programs on its core.
Beside those, the code before the fix had not started all 250 jobs after 120 s. The second starts were not seen again, so they prove nothing either way.
