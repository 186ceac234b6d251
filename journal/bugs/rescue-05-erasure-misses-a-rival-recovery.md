# rescue-05: an erasure leaves the value in the snapshot of a rival, interrupted `recover`

State: fixed

Found by: a tester of the fixes, a model.

Showed: Two recoveries began together, and the later one was stopped after its upload. An erasure then exited 0, and
the value was still in that upload.

Cause: The fix of recover-07 looked only at names half a recovery's jump above `head`. A rival's are just above it.

Fix: In a store that has been recovered, an erasure takes any lineage that the index lacks, that has no rounds, and
whose names are all above `head`. It deletes only after a commit in its own lineage, so a paused erasure cannot take
a later rewind or recovery for one.

Cost: As for recover-07, the erasure fails while the upload is under ten minutes old, and says to run it again.

Test: the last two in `tests/copies/test_erasure_after_recovery.py`.
