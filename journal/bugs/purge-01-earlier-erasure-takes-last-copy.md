# purge-01: going back to a place deletes the last copy of commits that were never erased

State: fixed

Found by: a tester of the fix of rescue-03, a model, before any release had the fault.

Showed: Two ways. An erasure was cut off, the store moved and was lost, and an older backup was recovered. A `move` or
`recover --to` back then deleted the only copy of the commits since that backup. And after a rollback past an erasure,
`recover --discard` kept the discarded commits, as it says, but the next recovery deleted them.

Cause: One object from before the erasure condemned everything at the place. Only commits that this very recovery left out
were a reason to keep them, though an earlier one may have left out others, which no erasure has followed.

Fix: The objects stay, with the advice to erase again, if the place went on past the fork of a recovery that came after
the last erasure. Both facts were already among the records.

Limit: A recovery may know nothing of a rolled-back history at another place, whose rounds are all below its fork. That is
still deleted if it holds erased values, as in 0.2.3.

Test: `test_an_earlier_erasure_that_was_cut_off_takes_no_commit_that_a_recovery_lacked` and
`test_a_second_recovery_keeps_the_commits_that_the_first_discarded`, in `tests/copies/test_erasure_after_recovery.py`.
