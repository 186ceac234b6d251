# last-02: an open program puts lost commits back after `join --set-aside`

State: fixed

Found by: a tester of the last fixes, a model.

Showed: If `join --set-aside` followed a rollback within seconds, a program that was still open put the lost commits
into the new copy, which then exited 10 again: 4 of 4 runs on real processes.

Cause: The machine's cache still had news from before the rollback. News older than the copy's confirmation is ignored,
but that program's own refusal had just cleared the confirmation.

Fix: A copy with no confirmation takes no news.

Cost: None known. For a reply that is held up for that long, see
[wrong-56](wrong-56-old-reply-enters-a-new-copy.md).

Test: `test_a_program_that_outlives_a_copy_set_aside_does_not_put_the_lost_commits_back`, in
`tests/checkout/test_lost_writes.py`.
