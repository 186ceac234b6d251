# marks-03: a move back deletes the last copy of commits that a recovery lacked

State: fixed

Found by: a tester of the fixes to `move` and `recover`, a model.

Showed: After a move, the new place was lost, and recovered from an older backup. A move back deleted the only copy of a
later write, though nothing was ever erased. No release had this.

Cause: The fix of oncall-07 asked whether the store was recovered since it left, but not whether that recovery had the
commits.

Fix: It deletes only if the log is proven to have passed through the place's last round, or the trail shows that a
collection has let go of a later one. It deletes nothing if the log is known to have left that place's commits out. It
warns of whatever stays.

Cost: Up to two reads of the trail. Without a trail, erased values stay until the operator erases again (rescue-03).

Test: `test_going_back_to_a_place_keeps_the_commits_that_a_recovery_lacked`, in
`tests/copies/test_erasure_after_recovery.py`.
