# keel-09: on MinIO, a backup or move whose target is emptied exits 0

State: fixed

Found by: a tester, a model.

Showed: The target was emptied just before its `head` was swapped. The command exited 0, and the copy could not be
joined.

Cause: MinIO lets `If-Match` create a missing key, and objects that had been found sound were not looked at again.

Fix: After the swap it lists the target. If anything that it copied has gone, it makes another whole pass.

Cost: One more listing of the target, before a move pauses writes.

Test: `test_a_target_that_is_emptied_under_the_last_swap_is_filled_again`, in `tests/copies/test_overtaken_backups.py`.
