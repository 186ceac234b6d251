# rescue-03: `recover --to` a place that the store had left puts erased values into the live store

State: partly fixed

Found by: a tester of the fixes, a model.

Showed: After a move, an erasure and a recovery at the first place, the value was in three objects of the live prefix.
No read showed it.

Cause: The fix of operator-04 compared histories only where the target had a whole `head`.

Fix: It also compares with the last `head` that a move keeps at the place that it closes, and deletes as for a backup.

Still open: a place that a recovery closed, and by the code a first backup that never finished. Neither has a `head`
that says what its objects are. They may be the last copy of commits that the earlier recovery left out, so deleting
them unasked would trade this for lost data.

Cost: The history at that old place goes, once the store's own begins after it.

Test: `test_a_recovery_at_a_place_that_the_store_moved_from_drops_only_what_was_erased_since`, in
`tests/copies/test_erasure_after_recovery.py`. The rest is in `tests/known_issues/test_open_erasure_bugs.py`.
