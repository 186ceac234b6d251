# hull-02: a recovery in a checkout of the backup starts a second store

State: fixed

Found by: a tester, a model.

Showed: After a move, a backup and a rollback, `recover --to` exited 0. Both places confirmed `put --if-absent` of one
key.

Cause: The search for former places (loss-82) began only at the checkout's own URL, on its own server.

Fix: It begins at every place that the recovery has met, on both servers that the user has named.

Cost: One read for each former place.

Test: `test_a_checkout_of_a_backup_knows_where_the_store_has_been`, in `tests/copies/test_departures.py`.
