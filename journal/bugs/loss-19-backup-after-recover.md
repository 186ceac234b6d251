# loss-19: a routine backup after `recover --to` drops the only copy of the history

State: fixed

**Found by** an earlier tester, a model.

**Showed.** The next backup replaced the one that the store had been recovered from.

**Cause.** A recovery starts the history again, and the backup followed it.

**Fix.** It came with format 2. `backup` refuses for as long as the store's history begins at that recovery.

**Cost.** Backups need a new prefix after a recovery.

**Test.** In `tests/copies/test_recovery_elsewhere.py`,
`test_no_backup_or_move_drops_the_history_from_before_a_recovery`.
