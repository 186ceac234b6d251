# recover-04: `recover` never gets past a writer at a rolled-back store

State: partly fixed

**Found by** the tester of the fixes to `recover`, a model.

**Showed.** With one writer at 10 puts a second, and the operator 20 ms away, it exited 8 after 30 s.

**Cause.** Between reading `head` and swapping it, it checked the log, uploaded a copy and made a growing pause.

**Fix.** It pauses first, briefly. If the new `head` only continues the one that is being discarded, it swaps at once,
and keeps the copy afterwards.

**Cost.** It takes no turn, so an operator who is further from the bucket than its rounds are apart can still lose every
race.

**Test.** In `tests/copies/test_left_out.py`, `test_a_recovery_that_may_discard_gets_past_a_busy_writer`.

**Still open.** `recover --discard` from far away can lose every race to writers at a rolled-back store, and exit 8. In
`tests/known_issues/`, `test_a_far_operator_can_recover_a_rolled_back_store_that_is_in_use` is expected to fail.
