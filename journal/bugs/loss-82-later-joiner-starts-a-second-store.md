# loss-82: after a rollback to before a move, a later joiner starts a second store

State: partly fixed

Found by: a tester, a model.

Showed: `recover` exited 0 in a checkout that had joined at the new place. Both places confirmed `put --if-absent` of
one key.

Cause: Only a checkout that had followed the move knew the old place (admin-10).

Fix: The round that opens a place writes a system record, under `left/`, for each place that was closed. A checkout's
own note still counts, since the moves of 0.3.0 and earlier have no record.

Cost: One small record for each move. Older releases carry it like any other.

Test: `test_a_checkout_that_joined_later_knows_where_the_store_has_been`, in `tests/copies/test_departures.py`.

Still open: A move by 0.3.0 or earlier left no record, so a later joiner can still start a second store. Nothing more
was tried. A checkout that has its own note of such a move could write the record. The test of this is in
`tests/known_issues/test_open_second_stores.py`.
