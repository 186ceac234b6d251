# renewer-08: dozens of busy threads on a crowded machine cost a Python process its leases

State: partly fixed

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

Fix: On Linux, a program that holds a lock and has 16 threads gives its heartbeats to a [renewer](../renewer.md), which escapes the GIL.
Threads are counted at each grant and before each starts, since a thread that is already starved could not start a process either.
Each cell is the leases lost in one run, on one core, with all threads let go at once:

| Busy threads, TTL, other busy programs | Before | [One heartbeat](../shared-heartbeats.md) | Also the renewer |
|---|---|---|---|
| 48, 30 s, 9 | 16 of 16 | 0 | Not run |
| 48, 30 s, 24 | Not run | 16 | 0 |
| 128, 4 s, none | 32 of 32 | 32 | 0 |
| 512, 4 s, none | Not run | Not run | 0 |

Not built: A renewer for every `db.lease`. It would cost each holder a process and 15 MB.

Left: Threads that `threading` did not start are not counted, and other systems have no renewer. A program with many threads that hangs
with the GIL now keeps its locks, as one that hangs in any other way does.

Test: `tests/cli/test_cli_threaded_holders.py`, and with `OVERLOAD=1`, `tests/cli/test_cli_starved_holders.py`.

Later: On Linux, every program that takes a lease has a renewer. See [stalls-15](stalls-15-renewer-starts-too-late.md).

Still open: A call that keeps the GIL for a TTL, or a greenlet that does not yield, costs its lease where there is no
renewer: off Linux, and in a packaged program, which has no Python to start. The renewer needs `/proc` to see that its
holder is paused, and no other system was at hand to try another way. The test of this is in
`tests/known_issues/test_open_starved_renewals.py`.
