# other-11: under gevent no renewal is sent

State: partly fixed

Found by: the `earlier` tester, a model.

Showed: A lease was lost with a healthy bucket.

Cause: Renewals ran on a second event loop, which cannot start in a greenlet that shares the first one's thread.

Fix: Under gevent they run on the checkout's own loop.

Cost: There, a greenlet that never yields holds up renewals.

Test: `test_a_lease_is_renewed_under_gevent` in `tests/leases/test_green_threads.py`.

Still open: A greenlet that does not yield for a TTL costs its lease, while its code goes on. Nothing more was tried.
Such a program could use a renewer. The test of this is in `tests/known_issues/test_open_starved_renewals.py`.
