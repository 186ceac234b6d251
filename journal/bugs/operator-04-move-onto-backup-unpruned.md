# operator-04: a `move` onto a backup puts erased values into the live store

State: fixed

Found by: the tester of the operator's tools, a model.

Showed: After a backup, an erasure and a `move` or `recover --to` onto that backup, the old part and a deleted job's
output were at the live place.

Cause: A move copied as a backup does, but did not prune. A recovery left the old objects for the length of the history.

Fix: A move prunes its target before it closes the old place. A recovery deletes the output of jobs that its ledger has
dropped. If the store's history begins later than its setting explains, it also deletes the copy's old objects, once it
has landed.

Cost: A recovery that leaves commits out deletes nothing, since the backup may be their last copy, and its report says
to erase again. A recovery that is killed just after its swap needs that too. A checkout that never heard of the erasure
is closing-04. A recovery at a place that the store had left is rescue-03.

Test: `tests/copies/test_erasure_after_recovery.py`, and the last two in `tests/copies/test_job_output.py`.
