# again-22: an interrupted `recover` stops a store whose newest `head` is then put back

State: partly fixed

Found by: a tester of recent fixes, a model.

Showed: On MinIO, `recover` was killed just before its swap, and the operator put the newest `head` back. `recover` called
the store healthy, and the next write stopped it. No saved write was lost. No release has this.

Cause: The fix for vault-10 stores an end mark before the swap. That fix stays, since it prevents the loss of a saved
write.

Fix: `recover` exits with 12, and says to try a write and then run it again.

Left: The store still has to be recovered, and `verify` does not say so. The mark looks the same as that of a recovery
that landed and took writes, or that another process is about to land, so removing it could lose those. Recovering at once
would skip the checks that are made of a stopped `head`, such as whether the store has moved since.

Test: `test_a_store_that_its_next_write_would_stop_is_not_called_healthy`, in `tests/copies/test_late_spares.py`. For what
is left, `test_the_newest_head_takes_writes_if_it_is_put_back_after_an_interrupted_recovery`, in
`tests/known_issues/test_open_recovery_refusals.py`.
