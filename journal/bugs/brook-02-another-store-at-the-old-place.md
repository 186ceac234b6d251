# brook-02: two recoveries both succeed if another store has taken the old place

State: fixed

Found by: the tester `brook`, a model.

Showed: After the prefix was emptied and `init` was run there, `recover --to` exited 0 in two checkouts with no `--force` and no warning. 0.4.0 did the same.

Cause: A place with another store was passed over. Nothing was closed, so nothing showed the first recovery to the second.

Fix: An old place that cannot be closed needs `--force`, whatever the reason.

Test: `test_an_old_place_that_another_store_has_taken_cannot_be_closed_and_so_needs_force`, in `tests/copies/test_used_places.py`.
