# spares-12: a recovery whose swap is held up leaves out a saved write

State: fixed

Found by: a tester, a model.

Showed: While a recovery's swap was held up, `head` was put back, took a write, and was deleted again. The swap landed, and
`recover` exited 0 without the write. On MinIO, 0.2.3 stopped that writer. In a store that does not wait, any time after the
survey would do.

Cause: The swap named only an absence.

Fix: In a store that waits, the end mark decides between the write and the recovery. In any other, the swap names a notice.
See [held recoveries](../held-recoveries.md).

Test: `test_the_recovery_keeps_the_write`, and the others in `tests/copies/test_held_recoveries.py`.
