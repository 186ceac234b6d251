# hasp-01: a narrow checkout's next write hides a lost one that thin rounds have passed

State: fixed

Found by: a tester, a model, by reading the rule for [passing a claim](../passing-a-claim.md). It was then shown in virtual time.

Showed: One process had a write's answer in hand when the bucket was put back. It took that just as a neighbour stored thin rounds of the new history, and the write was called saved.
The neighbour's own write was then saved too. After that the checkout called the first record absent, where it should have raised `Diverged`.

Cause: A writer of thin rounds looks at the owed round before it appends, and does not set out. So both claims can be made, which the next poll notices.
But a saved write raised the owed round without looking at the one that it replaced.

Fix: An owed round that the thin rounds contradict stays. That is judged for the very name that the rename would replace. The later write needs no note, since the thin rounds show it.

Test: `test_a_later_write_does_not_hide_a_lost_one_that_was_answered_just_as_thin_rounds_passed_it`, in `tests/narrow/test_narrow_writes.py`.
