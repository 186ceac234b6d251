# vault-05: a recovery's own round has no spare

State: fixed

Found by: a tester of backups, moves and recoveries, a model.

Showed: `head` was lost again before any write, and another checkout recovered. Those that had followed the first
recovery diverged, though no record was lost. 0.2.2 has this too.

Cause: The second recovery found only the first one's snapshot, and took it for an unfinished one.

Fix: A recovery stores a spare of its round, as a move does. An erasure still deletes a recovery that was rolled back
with no later round, which that spare would have stopped.

Cost: One request. A recovery that is killed just before it leaves the spare to the next writer.

Test: `test_checkouts_that_followed_a_recovery_follow_a_second_with_no_write_between`, in
`tests/copies/test_earlier_recoveries.py`.
