# vault-05: a recovery's own round has no spare

State: open

Found by: a tester of backups, moves and recoveries, a model.

Showed: `head` was lost again before any write, and another checkout recovered. Those that had followed the first
recovery diverged, though no record was lost. 0.2.2 has this too.

Cause: The second recovery finds only the first one's snapshot, and takes it for an unfinished one.

Attempt: A recovery stored a spare of its round, as a move does. That was undone, since it caused
[again-23](bug-again-23-undone-recovery-beats-later-writes.md), which can cost saved writes. A fix would also have to
follow the local copy's own spares first, and not count that round as a commit to lose.

Test: `test_checkouts_that_followed_a_recovery_follow_a_second_with_no_write_between`, in
`tests/known_issues/test_open_recovery_refusals.py`.
