# stalls-15: threads that are already busy starve the start of the renewer

State: open

Found by: a test, and traced by a developer, a model.

Showed: `test_leases_outlive_busy_threads_and_leave_the_interpreter_as_it_was` lost all 16 leases on a machine with a
load of 100. With 12 copies on two cores, 3 to 8 fail, and 7 did on 0.3.0.

Cause: The fix of [renewer-08](renewer-08-busy-threads-on-a-crowded-machine.md) starts the renewer once the program has
16 threads. By then 15 may be busy, and `hand_over` waits behind them for the GIL at each system call. In 12 such copies
it took 6 to 32 s, and the three in which it took over 30 s failed.

Tried: Two experiments, of 12 copies each. With the renewer's modules loaded beforehand, 5 failed, so imports are not
the cause. With `MANY_THREADS` at 1, the hand-over took at most 0.2 s, and none failed.

Left to try: Start the renewer at a holder's first thread, or for each lease that lasts to its first renewal. Either
costs more programs a process and 15 MB.

Test: In `tests/known_issues/test_open_late_renewer.py`.
