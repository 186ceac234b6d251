# renewer-07: jobs start twice if hundreds wait at first and then all compute

State: open

Found by: a tester, a model.

Showed: A runner on one shared core took 250 commands that waited for a lock, at the default TTL. Once they all computed, a second
runner saw 221 leases expire, and had started 24 jobs again when the run was stopped. With 64 jobs at a TTL of 3 s, and with 128 at 5 s,
leases lapsed but no job started twice. Each is one run.

Cause: [Admission](../admission.md) goes past its safe number while jobs leave the core free, and cannot give them back.

Options: None has been built. Stopping at the safe number would end this, and would hang jobs that wait for one another in greater numbers.
A lower priority for commands makes them yield to all else on the machine. Freezing them when a renewal is late would also freeze them
in short outages.

Test: `test_no_job_starts_twice_if_many_wait_at_first_and_then_all_compute` in `tests/known_issues/test_open_starved_renewals.py`.
It would starve other tests, so it runs only with `OVERLOAD=1`.
