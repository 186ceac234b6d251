# reader-07: a feed through a commit that a recovery left out ends as if complete

State: fixed

Found by: a tester, a model.

Showed: `watch --after 1 --to 3` printed nothing and exited 0, after a recovery from commit 1.

Cause: The recovery's event lay past the feed's end, and was left out with all such events.

Fix: The feed raises `HistoryGone` there, by the check that `sync --to` makes.

Test: `test_a_feed_through_a_commit_that_a_recovery_left_out_fails`.
