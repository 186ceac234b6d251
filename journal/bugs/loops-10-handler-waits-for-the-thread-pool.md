# loops-10: a signal handler's write hangs if its loop was starting a thread

State: fixed

Found by: the random stress of [stopped loops](../stopped-loops.md), with handlers that write at any bytecode.

Showed: The handler's blocking write never returned, whatever its timeout, nor did any other thread's.

Cause: The loop held the pool's lock while it waited for a new thread to start. The handler ran there, and its write needed
the pool.

Fix: The pool has no lock. A caller queues its work, and starts a thread if a place is free. A thread frees its place before
its last look at the queue, so no work is left behind.

Tried: Starting a thread for every task, and taking the lock only there. A task for a full pool took 211 µs of CPU, against 7.

Test: `test_a_handler_can_write_while_its_loop_is_starting_a_thread`, in `tests/writer/test_stopped_loops.py`.
