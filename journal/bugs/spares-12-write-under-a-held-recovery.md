# spares-12: a recovery whose swap is held up leaves out a saved write

State: fixed

Found by: a tester, a model.

Showed: While a recovery's swap was held up, `head` was put back, took a write, and was deleted again. The swap landed, and
`recover` exited 0 without the write. On MinIO, 0.2.3 stopped that writer. In a store that does not wait, any time after the
survey would do.

Cause: The swap named only an absence.

Fix: In a store that waits, the end mark decides between the write and the recovery. In any other, the swap names a notice.
See [held recoveries](../held-recoveries.md).

That left a store whose wait was off on a server like MinIO, where a swap lands whatever it names. `off` is now refused there. If an older
release has turned it off, this release's first round there turns it on, and so takes the end mark's name. A recovery there relies on the mark.
A write by that older release can still be left out.

Test: `test_a_held_recovery_keeps_the_write_though_an_older_release_had_turned_the_wait_off` (removed in 1a16e835), `test_the_recovery_keeps_the_write`, and the others in `tests/copies/test_held_recoveries.py`.
