# brook-01: a backup that was copied over the lost store is left open, and a second recovery starts a second store

State: fixed

Found by: the tester `brook`, a model.

Showed: After `recover --to`, the other checkouts still found a backup at their URL, and were told to recover. One did, with no `--force`, and both new places saved `y`.

Cause: A recovery closes no copy. Until recoveries took only empty prefixes, this one was recovered in place.

Fix: A copy that lies at its own original's place is that old place, and is closed. `move` can then take the store back there.

Test: `test_a_backup_that_was_copied_over_the_store_is_closed_as_its_old_place`, in `tests/copies/test_used_places.py`.
