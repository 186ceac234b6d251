# rescue-01: `recover` drops the writes that followed an earlier recovery

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a recovery elsewhere, a rollback, more writes and a second loss of `head`, `recover` exited 0 without a
write that it had just read.

Cause: A round that was a whole recovery ahead of the copy counted as the copy's own, unless it was later by date or
size.

Fix: No round that is ahead of the copy counts as its own.

Cost: `recover` can need `--discard` after an earlier recovery that nobody wrote to.

Test: `test_the_writes_after_a_recovery_that_this_checkout_never_saw_are_not_dropped_unasked`, in
`tests/copies/test_earlier_recoveries.py`.
