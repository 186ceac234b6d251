# race-06: `upgrade` records no move from a place that was emptied

State: fixed

Found by: the tester `race`, a model.

Showed: An older release moved the store, and the old place was deleted. `upgrade` exited 0. After a rollback to before the
move, a later joiner's `recover` started a second store.

Cause: A place that the history named was recorded only if it had this store's forwarding address.

Fix: It is also recorded if its `head` is missing or damaged.

Cost: A move's message names no server. So after an older release's move between servers, recoveries also check the old
URL on the new server, if that answered the upgrade.

Test: `test_an_upgrade_records_an_older_move_from_a_place_that_was_emptied`, in `tests/copies/test_former_places.py`.
