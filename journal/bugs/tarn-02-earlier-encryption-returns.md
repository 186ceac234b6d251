# tarn-02: a store takes an earlier encryption at a place that it had used before

State: open

Found by: the tester `tarn`, a model. 0.3.0 has it too.

Showed: After a change of encryption, a move back to a former place, or a recovery onto an older backup, silently undid
that change. With bare ETags the store could end with none.

Cause: The fix of [ness-05](ness-05-backup-keeps-its-first-traits.md) applies only where a backup or a move finds a backup.

Tried: The branch `encryption-at-former-places` has a recovery onto an unencrypted backup take the store's encryption. Onto an
encrypted one it cannot, since the checkout's note may be the older. It was undone: it lacked the move back, and three of its
tests failed. The tester `fir`, a model, also showed that a recovery in a checkout of the backup itself ends with none.

Left to try: Inherit at a forwarding address and in `recover --to` too. A key that a person gave `init` there may be the
right one for that region, so a place that has one should get a refusal.

Test: In `tests/known_issues/test_open_encryption.py`, for the move.
