# hang-21: forked children hang

State: fixed

Found by: the `earlier`, `clients` and `jobs` testers, all models.

Showed: Workers that opened the store again hung over TLS, or on a lazy import's lock.

Cause: The fork caught the database's thread with a lock held, which nothing in the child would release.

Fix: A fork first waits until each of bucketlog's loops stands between two callbacks. See [forks](../false-reads.md#forks).

Cost: A fork may wait for a callback to end.

Test: `test_a_fork_waits_until_the_databases_thread_holds_no_lock` in `tests/api/test_forks.py`.
