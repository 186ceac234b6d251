# loss-13: the usual `backup`, run in a rehearsal, replaces the real one

State: fixed

**Found by** the tester of use in the field, a model.

**Showed.** A store made by `recover --to --force` from the backup ran the workspace's backup command, and the real
store's next backup was refused.

**Cause.** The backup is an earlier state of the rehearsal too. Format 2 had come to refuse a backup across a recovery,
but only until the recovered store dropped some history.

**Fix.** Across a recovery, a copy is overwritten only from the place that it was made of. A `move` reopens a closed
place across a recovery only if the forwarding addresses lead from there to the mover. Our first version followed just
one of them, and the simulation found a store that could not move back.

**Cost.** After `recover --to` another place, the old backup's prefix must be emptied before it is used again.

**Test.** In `tests/copies/test_backup.py`, `test_a_rehearsal_takes_over_neither_the_backup_nor_a_forwarding_address`.
