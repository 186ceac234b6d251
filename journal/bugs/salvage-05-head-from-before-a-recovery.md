# salvage-05: a checkout that is past a recovery drops a live store's writes

State: fixed

**Found by** the tester of the second fixes to `recover`, a model.

**Showed.** After `recover --to --force`, or once a lost `head` was put back, `recover` at the first place exited 0
without a write that its sound `head` held.

**Cause.** A live `head` that was in doubt counted as the checkout's past, if it was dated earlier.

**Fix.** One from before a recovery must be shown to be its past, or `recover` exits 10.

**Cost.** A rollback to before a recovery can need `--discard` though nothing is lost.

**Test.** In `tests/copies/test_left_out.py`, `test_a_head_that_comes_back_after_a_recovery_keeps_its_commits`.
