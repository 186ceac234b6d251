# other-11: under gevent no renewal is sent

State: fixed

Found by: the `earlier` tester, a model.

Showed: A lease was lost with a healthy bucket.

Cause: Renewals ran on a second event loop, which cannot start in a greenlet that shares the first one's thread.

Fix: Under gevent they run on the checkout's own loop.

Later: A greenlet that never yielded still held them up. Since [stalls-15](stalls-15-renewer-starts-too-late.md) the
program has a renewer. Where there can be none, that is [renewer-08](renewer-08-busy-threads-on-a-crowded-machine.md).

Test: `test_a_lease_is_renewed_under_gevent` in `tests/leases/test_green_threads.py`, and
`test_a_lock_outlives_work_that_starves_every_other_thread_from_the_start` in `tests/cli/test_cli_threaded_holders.py`.
