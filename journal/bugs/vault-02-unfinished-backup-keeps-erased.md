# vault-02: after a recovery, an interrupted first backup keeps erased values

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A first backup was killed. After an erasure and a recovery, the next exited 0 and still held the value. 0.2.2 has
this too.

Cause: The place had no `head` to compare, so it was not refused as a finished backup is. Pruning spares all that is named
below a recent recovery.

Fix: `backup` and `move` refuse such a place too, as in vault-01. Nothing is deleted.

Cost: One more listing, in a recovered store whose backup has no `head` yet.

Test: `test_a_first_backup_is_not_resumed_after_a_recovery`, in
`tests/copies/test_unfinished_copies.py`.
