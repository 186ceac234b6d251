# vault-04: `recover --to` a backup deletes the only copy of a commit that an earlier recovery left out

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A recovery lacked a patch that the backup held. The store patched that key again, and lost `head`.
`recover --to` the backup exited 0 and deleted its objects, though nothing was ever erased. 0.2.2 has this too.

Cause: With the rounds between gone, it compared records, which show nothing of a commit whose keys have all been written
since. The fix of marks-04 asked for proof at other places, but not at a copy.

Fix: A `head` whose commit number an earlier recovery jumped over counts as left out, so the recovery exits with 10.
And without a collection since, a copy's objects are deleted only if the log is proven to have passed through it.

Cost: After a backup, an erasure, a recovery and the loss of the trail, `recover --to` the backup keeps the erased values
and says so (rescue-03).

Test: `test_a_backup_keeps_a_commit_that_a_recovery_left_out_though_its_key_was_written_since` (removed in 88a846b8) and
`test_records_alone_are_no_proof_that_a_backup_may_be_deleted` (removed in 88a846b8), in `tests/copies/test_earlier_recoveries.py`.
