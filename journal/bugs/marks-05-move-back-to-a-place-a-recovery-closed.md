# marks-05: a move back to a place that a recovery closed keeps erased values

State: fixed

Found by: a tester of the fixes to `move` and `recover`, a model.

Showed: After `recover --to`, an erasure, a second recovery and a move back, the live place held the value, with no
warning.

Cause: The fix of oncall-07 needed the last `head` that a move keeps, which such a place lacks.

Fix: The move also deletes if the trail shows that a collection has let go of a later round, as `recover --to` does.
Otherwise it warns.

Cost: None beyond that of marks-03.

Test: `test_a_move_back_to_a_place_that_a_recovery_closed_drops_only_what_was_erased`, in
`tests/copies/test_erasure_after_recovery.py`.
