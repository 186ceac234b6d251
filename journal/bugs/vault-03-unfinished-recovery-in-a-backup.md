# vault-03: an interrupted `recover --to` a backup leaves erased values there for ever

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A rehearsal at the backup was stopped by Ctrl-C. After an erasure, later backups exited 0 and still held the value.
0.2.2 has this too.

Cause: The upload is named above every floor. Only an erasure looks there, and none runs at a backup.

Fix: Once the store has let any history go, `backup` brings such a copy up to date and then fails, and `move` refuses
before it closes anything. Both name the folder. Neither deletes it: that recovery may be running, or hold commits that
the store lacks. At first this missed a rehearsal that had taken writes, and whose `head` was then put back by hand.

Cost: Backups to that place exit with 1 until the operator deletes the folder, or chooses a new prefix.

Test: `tests/copies/test_unfinished_copies.py` and `tests/maintenance/test_second_passes.py`.
