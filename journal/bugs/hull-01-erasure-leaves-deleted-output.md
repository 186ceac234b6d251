# hull-01: after a recovery onto a backup, an erasure leaves a deleted job's output

State: fixed

Found by: a tester, a model.

Showed: `recover --to BACKUP --discard` advised an erasure. That exited 0, and left the output of a job that had been
deleted since the backup.

Cause: A recovery deletes such output only if it leaves no commit out, which the fix of loss-81 made rarer. `gc` never
looked at `output/`.

Fix: An erasure deletes the shared output of every job that has left the ledger.

Cost: One listing of `output/` for each erasure.

Test: `test_an_erasure_drops_the_output_that_a_recovery_had_to_keep`, in `tests/copies/test_job_output.py`.
