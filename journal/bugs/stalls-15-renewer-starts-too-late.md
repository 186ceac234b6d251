# stalls-15: threads that are already busy starve the start of the renewer

State: fixed

Found by: a test, and traced by a developer, a model.

Showed: `test_leases_outlive_busy_threads_and_leave_the_interpreter_as_it_was` lost all 16 leases on a machine with a
load of 100. With 12 copies on two cores, 3 to 8 fail, and 7 did on 0.3.0.

Cause: The fix of [renewer-08](renewer-08-busy-threads-on-a-crowded-machine.md) starts the renewer once the program has
16 threads. By then 15 may be busy, and `hand_over` waits behind them for the GIL at each system call. In 12 such copies
it took 6 to 32 s, and the three in which it took over 30 s failed.

Tried: Two experiments, of 12 copies each. With the renewer's modules loaded beforehand, 5 failed, so imports are not
the cause. With `MANY_THREADS` at 1, the hand-over took at most 0.2 s, and none failed.

Fix: On Linux every `db.lease` has a renewer, which is started before the block is entered. The counting of threads is
deleted. The renewer is started outside every block's label, since labelling takes the blocks' lock under its own.
A program whose `subprocess.Popen` is a fake, as in its own tests, gets none.

Not chosen: Starting it at a lease's first renewal. A block may keep the GIL from its first line on.

Cost: A process of 15 to 17 MB for each program that has taken a lease, until it closes the database. It loads half a
second after the grant, so a briefer program pays only for a shell. A program that hangs with the GIL keeps its locks, as
one that hangs in any other way does.

Test: `test_a_lock_outlives_work_that_starves_every_other_thread_from_the_start` in
`tests/cli/test_cli_threaded_holders.py`.
