# recover-04: `recover` never gets past a writer at a rolled-back store

State: fixed

Found by: the tester of the fixes to `recover`, a model.

Showed: With one writer at 10 puts a second, and the operator 20 ms away, it exited 8 after 30 s. After the first fix it
still did from 200 ms away.

Cause: Between reading `head` and swapping it, it checked the log, uploaded a copy and made a growing pause. Even
without those, a swap from far away loses every race.

Fix: If the new `head` only continues the one that is being discarded, it swaps at once, and keeps the copy afterwards.
After every second lost race it asks through the bell for a turn, as a large commit does.

Cost: If it dies just then, the writers wait about 5 s.

Test: `test_a_recovery_that_may_discard_gets_past_a_busy_writer`, in `tests/copies/test_left_out.py`, and
`test_a_far_operator_can_recover_a_rolled_back_store_that_is_in_use`, in `tests/copies/test_rollbacks.py`.
