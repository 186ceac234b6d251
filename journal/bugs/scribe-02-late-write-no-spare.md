# scribe-02: a write that comes after the wait at exit gets no spare

State: fixed

Found by: a tester, a model.

Showed: On Amazon S3, a program's last `put` came from an `atexit` handler, a `logging` handler's flush, or a thread of a
forked child whose target had returned. With `head` and that checkout lost, `recover` lacked it in up to 5 of 8 tries.

Cause: The process waited for its spares at two points of its exit, and these writes came later.

Fix: Once its last wait has begun, each write waits for its own spare, for up to 5 s. That is not done as soon as the main
thread ends, except in a child of `multiprocessing`, since other threads may go on for days.

Cost: Such a write takes one request longer.

Test: `test_a_write_that_comes_after_the_wait_at_exit_leaves_a_spare` (removed in 1a16e835), in `tests/replica/test_spares.py`.

Limit: The end of `with multiprocessing.Pool()` kills its workers, which is loss-50.

Later: dusk-02 and dusk-03.
