# rowan-01: a live former place whose trail cannot be read is said not to answer

State: fixed

Found by: the tester `rowan`, a model.

Showed: The advised `--without` then left two live stores. It came with the fix of larch-03, which was worse.

Cause: The new check of its log fails as if the place were silent.

Fix: Only the round of its `head` is looked at, so its trail is not read. See [the rules of recovery](../rules-of-recovery.md).

Test: `test_a_rehearsal_at_a_sleepers_own_emptied_place_spares_the_original_that_moved_back`, in `tests/copies/test_former_places.py`.
