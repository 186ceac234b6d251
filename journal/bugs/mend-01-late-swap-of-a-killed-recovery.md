# mend-01: the late swap of a killed recovery hides the writes of the one that won

State: fixed

Found by: the developer `mend`, a model, on the virtual bucket.

Showed: Two recoveries ran at once, and one was killed while its swap was held up. The other landed, and a write was
saved. `head` was lost again, and the held swap landed. `put --if-absent` of the same key was then saved.

Cause: That swap only requires that `head` is missing. Any recovery's end mark passes for its own, and the winner's anchor
is taken for a leftover if it has the earlier home.

No kill was needed: a loser that was only paused reported success. On real processes, a new checkout lacked the write.

Fix: A recovery that has not opened is overtaken in two more cases. It then takes no write, and the next one keeps the
winner's. A checkout that has followed the loser is told to recover in another.

- The end mark is another's, though its name was free. That also shows a winner that went to another place.
- The anchor has passed the fork since the recovery began. Its `origin` states the anchor's round, from before it looked
  at `head`. That also shows a winner with another fork, and one whose mark's name was taken.

Tried: A reader called `is_overtaken` before it showed a recovery that had not opened. The test of reads then passed. But
`test_nothing_shows_or_builds_on_a_killed_recovery_that_lacks_the_write` failed, since it needs a checkout that has joined such a
`head`. It is not adopted: only `tests/copies` has run on it, and it does nothing if neither sign is there.

Second fix: Those signs left reads unchecked, and writers too if the anchor was lost or the winner went elsewhere. Now a recovery counts only once it
owns `lineages/recoveries/n`, and readers check that. The anchor's sign is deleted. See [the rules of recovery](../rules-of-recovery.md).

Tests: `tests/copies/test_rival_recoveries.py`, and `tests/recovery/test_rival_recoveries_on_minio.py`.
