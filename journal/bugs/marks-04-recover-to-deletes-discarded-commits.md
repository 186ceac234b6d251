# marks-04: `recover --to` deletes commits that an earlier recovery left out

State: fixed

Found by: a tester of the fixes to `move` and `recover`, a model.

Showed: A recovery discarded a commit, the store moved and was recovered again, and `recover --to` the first place
deleted that commit's only copy. Nothing was ever erased.

Cause: Where the place had a last `head`, the start of a later recovery's history counted as an erasure.

Fix: Only a collection counts. Without one, it deletes a place's own rounds only if the store is known to have passed
the last of them, and never what an earlier recovery left there. The report says to erase again if anything stays.

Cost: After a move, an erasure, a recovery and the loss of the trail, `recover --to` the first place keeps the erased
values and says so, where 0.2.1 deleted them (rescue-03).

Test: `test_what_a_recovery_left_at_a_place_stays_there_unless_the_store_was_erased_since`, in
`tests/copies/test_erasure_after_recovery.py`.
