# last-04: needless refusals after an earlier recovery

State: fixed

Found by: a tester of the last fixes, a model.

Showed: After a rollback, or a recovery onto a backup, to before an earlier recovery, `recover` or `join` exited 10
though nothing would be lost.

Cause: Only the index knew where the earlier recovery had forked, and it was lost with `head`.

Fix: A recovery also writes its list of lineages as a system record. The next one starts from that list, and follows the
trail back from each fork.

Cost: One more system record. A recovery by 0.2.0 leaves none. If the trail was rolled back too, only the records can
vouch for a `head` from before the fork, as in [loss-54](loss-54-diverged-checkout-overwrites-backup.md).

Test: In `tests/copies/test_earlier_recoveries.py`, `test_a_rollback_to_before_a_recovery_needs_no_discarding` and the
three after it.
