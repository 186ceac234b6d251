# oncall-07: a move back, soon after a recovery, puts erased values into the live store

State: fixed

Found by: a tester of the operator's tools, a model.

Showed: After a move, an erasure, a recovery and a move back, the live place had the value in three objects.

Cause: A move prunes its target as a collection would. That spares all that is named below a recent recovery, even at a
place that the recovery never touched, and no erasure had reached.

Fix: If the store was recovered since it left the target, the move deletes what it had left there. Since marks-03 and
marks-05 it needs evidence for that, and otherwise warns.

Cost: The history at that place goes, as it does for `recover --to`.

Limit: If the trail is lost too, the objects stay. That is rescue-03.

Test: `test_a_move_back_after_a_recovery_drops_what_was_erased_since_the_store_left`, in
`tests/copies/test_erasure_after_recovery.py`.
