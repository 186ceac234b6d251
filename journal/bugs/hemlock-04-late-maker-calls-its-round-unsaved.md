# hemlock-04: a late maker marks as unsaved a round that others have built on

State: fixed

Found by: a tester, a model, by reading. It was never released.

Showed: A maker was paused before its spare. Others went on and collected, and `head` was put back. The maker's stop notice then told a recovery to pass over that round.

Cause: Its second read of the anchor was judged like the first, which comes before anyone can have built on the round.

Fix: Only the first read can show that a round was not saved.

Test: `test_a_late_maker_does_not_call_a_round_unsaved_that_others_have_built_on`, in `tests/replica/test_shortcuts.py`.
