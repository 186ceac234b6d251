# rescue-04: a repair is refused for a lost write, though the lost round held no commit

State: fixed

Found by: a tester of the fixes, a model.

Showed: A checkout of 0.2.0 ran `snapshot`, a recovery lost that round, and the checkout caught up. Later its
`state/log` was wholly damaged. This release exits 10 with "The bucket has lost a write that this checkout saved",
where 0.2.0 repairs the copy.

Cause: A wiped copy is now checked against `owed`, which also notes rounds with no commit, and stays once the copy has
passed it. The tables of 0.2.0 name no position that would show that it had.

Fix: A sound copy that has followed the recovery proves that the round held no commit. So a process that reads all of `head` beside
such a copy moves `owed` past the rounds that the recovery left out.

Limit: No fix can exist if the copy is wiped before this release has seen it. All that is left is a round's number and hash, and the
bucket has lost that round. A lost write leaves just the same, and reads must not pass one. The error says how to go on.

Test: `test_a_wiped_copy_is_repaired_if_the_round_that_the_bucket_lost_held_no_commit`, in `tests/copies/test_needless_refusals.py`.
