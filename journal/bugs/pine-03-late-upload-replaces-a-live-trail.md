# pine-03: a backup's plain upload replaced the trail of a place that had gone live

State: fixed

Found by: the tester `pine`, a model. It came with the fix of juniper-07.

Showed: The upload was held up until the store had moved there and collected. `outcome` of a saved write could then never tell.

Cause: A late upload with no condition is harmless only for an object that never changes, and the trail does.

Fix: The trail gets none.

Cost: A backup whose trail's metadata has rotted is refused again.

Test: `test_none_replaces_the_trail_which_a_store_that_moves_there_would_extend`, in `tests/copies/test_rotted_backups.py`.
