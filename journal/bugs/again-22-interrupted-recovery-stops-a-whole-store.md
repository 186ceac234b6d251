# again-22: an interrupted `recover` stops a store whose newest `head` is then put back

State: fixed

Found by: a tester of recent fixes, a model.

Showed: On MinIO, `recover` was killed just before its swap, and the operator put the newest `head` back. `recover` called
the store healthy, and the next write stopped it. No saved write was lost. No release has this.

Cause: The fix for vault-10 stored an end mark before the swap. It looked the same as that of a recovery that had landed, so
nobody could remove it.

Fix: A [time bound](../waiting-for-spares.md#a-time-bound-in-place-of-the-mark) replaced that mark. If `head` is put back after a recovery
has *finished*, `recover` still exits with 12, and says to try a write first.

Test: `test_the_newest_head_takes_writes_if_it_is_put_back_after_an_interrupted_recovery`, in `tests/copies/test_late_spares.py`.
