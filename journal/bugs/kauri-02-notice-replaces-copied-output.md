# kauri-02: a backup's notice replaces output that another backup has copied

State: fixed

Found by: the tester `kauri`, a model. It came with the fix to [gale-02](gale-02-job-deleted-during-a-backup.md), and was never released.

Showed: With two backups at once, `job logs` at the backup gave only the notice where it had given 2.7 MB. Or the other
backup exited 1, with a false "is damaged".

Cause: A backup that had copied an output's `end`, but not its chunks, overwrote that `end`. It did not know of the chunks
that the other had stored since.

Not chosen: Listing the chunks before overwriting. They may still be on their way.

Fix: A notice replaces nothing. One is created for each chunk that the `end` at the backup counts and that is not there.

Cost: `job logs` at such a backup repeats the notice for each missing chunk. It also keeps what was copied.

Test: `tests/copies/test_deleted_output.py`.
