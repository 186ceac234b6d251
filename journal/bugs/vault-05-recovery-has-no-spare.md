# vault-05: a recovery's own round has no spare

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: `head` was lost again before any write, and another checkout recovered. Those that had followed the first
recovery diverged, though no record was lost. 0.2.2 has this too.

Cause: The second recovery found only the first one's snapshot, and took it for an unfinished one.

Attempt: A recovery stored a spare of its round, as a move does. That was undone, since it caused
[again-23](again-23-undone-recovery-beats-later-writes.md), which can cost saved writes.

Fix: A recovery [states that it opened](../origins.md). The next follows every round that it can first. If it then holds just
the records that an opened recovery began from, it forks from that recovery's commit.

Limit: If the whole prefix is lost, nothing is left to show the first recovery, and its followers diverge.

Test: `test_followers_of_a_recovery_follow_a_second_with_no_write_between`, in `tests/copies/test_origins.py`.
