# renewer-07: jobs start twice if hundreds wait at first and then all compute

State: open

Found by: a tester, a model.

Showed: A runner on one shared core took 250 commands that waited for a lock, at the default TTL. Once they all computed, a second
runner saw 221 leases expire, and had started 24 jobs again when the run was stopped. With 64 jobs at a TTL of 3 s, and with 128 at 5 s,
leases lapsed but no job started twice. Each is one run.

Cause: Each job adds a lease to renew, and takes a share of the core from the renewer. Commands now [yield to it](../priority.md), but that
has no effect where Linux shares the cores by session. Once 250 jobs are frozen, their keepers' looks fill the core too.

Since that change the test has passed in a CPU control group and outside one. That proves little, as it passed in both just before.

Options: [One heartbeat for many leases](../shared-heartbeats.md) has not been built. [Limiting the jobs](../admission.md) hung those that
wait for one another.

Test: `test_no_job_starts_twice_if_many_wait_at_first_and_then_all_compute` in `tests/known_issues/test_open_starved_renewals.py`.
It would starve other tests, so it runs only with `OVERLOAD=1`.
