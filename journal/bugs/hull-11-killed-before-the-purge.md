# hull-11: a recovery that is killed as it opens the store leaves erased values

State: fixed

Found by: a tester, a model.

Showed: `recover --to BACKUP` was killed after its swap. The rerun exited 4, and a plain `gc` left the erased value.

Cause: The purge comes last, and nothing records that it is owed.

Fix: The recovery's own round states the purge as a [second pass](../second-passes.md), which the next collection
finishes. It names the home, so it deletes nothing elsewhere, and it spares a late spare, which may hold a saved write.

Cost: After such a recovery, upkeep makes one more collection and one commit, even if nobody was killed.

Test: `tests/maintenance/test_second_passes.py`.
