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

Later: `upgrade` writes the record from its checkout's own note, for a move by an older release. The test is in
`tests/copies/test_recovery_evidence.py`.

Still open: Until `upgrade` has run in a checkout that followed such a move, a later joiner can still start a second
store. The move's commit names the old place in its message, but only while that history is kept. After that, nothing
that the joiner can read names it. The test of this is in `tests/known_issues/test_open_second_stores.py`.
