# operator-04: a `move` onto a backup puts erased values into the live store

State: partly fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** After a backup, an erasure and a move onto that backup, the old part and a deleted job's output were at the
live place.

**Cause.** A move copied as a backup does, but did not prune.

**Fix.** It prunes its target before it closes the old place. `recover --to` a backup still leaves the old objects on
purpose, until an erasure, and a deleted job's output until a runner next prunes.

**Cost.** None known.

**Test.** In `tests/copies/test_job_output.py`, `test_a_move_onto_a_backup_drops_what_the_store_has_erased`.
