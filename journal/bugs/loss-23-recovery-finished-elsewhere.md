# loss-23: a recovery that another checkout finishes keeps 0 of 10 commits

State: fixed

**Found by** the tester of open leads, a model.

**Showed.** `recover --to` was killed after closing the old place, whose damaged `head` held the only copy of ten
commits. Run again in another checkout, it exited 0 without them.

**Cause.** The first run kept the old `head` and uploaded a snapshot, but no recovery read either.

**Fix.** A `head` is kept at the place where it stood, just before it is replaced, and salvage reads kept heads. It also
takes the snapshot of an unfinished recovery that had come further.

**Cost.** None known.

**Test.** In `tests/copies/test_left_out.py`, `test_another_checkout_finishes_a_recovery_with_all_that_the_first_had`.
