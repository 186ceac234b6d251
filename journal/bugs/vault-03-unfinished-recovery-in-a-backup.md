# vault-03: an interrupted `recover --to` a backup leaves erased values there for ever

State: partly fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: A rehearsal at the backup was stopped by Ctrl-C. After an erasure, later backups exited 0 and still held the value.
0.2.2 has this too.

Cause: The upload is named above every floor. Only an erasure looks there, and none runs at a backup.

Fix: Once the store has let any history go, `backup` brings such a copy up to date and then fails, and `move` refuses
before it closes anything. Both name the folder. Neither deletes it: that recovery may be running, or hold commits that
the store lacks.

Cost: Backups to that place exit with 1 until the operator deletes the folder, or chooses a new prefix. A rehearsal that
finished and took writes, and whose `head` was then put back by hand, is not noticed.

Test: `test_a_backup_with_the_upload_of_an_unfinished_recovery_is_kept_current_but_fails`, in
`tests/copies/test_unfinished_copies.py`.

Still open: A rehearsal that finished and took writes, and whose `head` was put back by hand, keeps erased values in the
backup. Nothing more was tried. `backup` could name every lineage there that is not the store's. The test of this is in
`tests/known_issues/test_open_erasures.py`.
