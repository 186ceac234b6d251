# gale-06: a checkout that slept through a recovery cannot recover cleanly

State: fixed

Found by: a tester, a model.

Showed: It kept a needless copy. After an erasure it exited 10, and advised a `--discard` that would have dropped every
later write.

Cause: The snapshot to which it leapt was given no lineages, so the trail could not be followed back across the earlier
recovery.

Fix: It is given those of its lineage's `opened` note.

Cost: None.

Test: `tests/copies/test_recovery_evidence.py`.
