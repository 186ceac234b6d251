# renewer-08: dozens of busy threads on a crowded machine cost a Python process its leases

State: open

Found by: a test, and traced by a tester, a model.

Showed: `test_leases_outlive_busy_threads_and_leave_the_interpreter_as_it_was` once lost 6 of 16 leases on an overloaded machine.
Its workload, 48 busy threads at the default TTL, was then run in CPU control groups on crowded cores:

| Cores that the process got | The least time that a lease had left, in each run |
|---|---|
| About 0.55 and 0.35 | 12.0 s, 12.8 s |
| About 0.2 | 11.0 s, 7.5 s†, 8.0 s‡, 1.3 s†‡ |
| About 0.1 | 11.5 s, 10.1 s†, all lost‡, all lost†‡ |

† With short turns around each lease's marker too. ‡ With all threads let go at once, where the test starts them one by one.

Cause: The [thread that renews](../renewals.md#the-gil) gives up the GIL at each system call, and waits for the busy threads' turns.
On a crowded machine each of those also waits for a core. Single requests took up to 21 s. A lease's first renewal takes two.

*Wrong guess:* that the markers, which are written without short turns, held the renewals up. They were done within 15 s either way.

Options: The [renewer](../renewer.md) escapes the GIL, but serves only jobs and their locks. Using it for every `db.lease` would cost each
holder a process and 15 MB, and one that hung with the GIL would keep its leases. That has not been built, nor has
[one heartbeat for many leases](../shared-heartbeats.md).

Test: `test_leases_outlive_any_number_of_busy_threads` in `tests/known_issues/test_open_starved_renewals.py`.
