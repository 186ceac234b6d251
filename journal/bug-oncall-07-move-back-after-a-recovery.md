# oncall-07: a move back, soon after a recovery, puts erased values into the live store

State: fixed

Found by: a tester of the operator's tools, a model.

Showed: After a move, an erasure, a recovery and a move back, the live place had the value in three objects.

Cause: A move prunes its target as a collection would. That spares all that is named below a recent recovery, even at a
place that the recovery never touched, and no erasure had reached.

Fix: If the store was recovered since it moved from the target, the move deletes what it had left there.

Cost: The history at that place goes, as it does for `recover --to`.

Limit: What a still earlier recovery left at that place stays for the length of the history, since it may hold
discarded commits. An erasure between the two recoveries does not reach it.

Test: the last two in `tests/copies/test_erasure_after_recovery.py`.
