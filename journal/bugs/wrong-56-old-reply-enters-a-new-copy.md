# wrong-56: a reply from before a rollback puts a lost commit in a new copy

State: fixed

Found by: a tester, a model.

Showed: A program was paused with a reply in hand, from before a rollback until after `join --set-aside`. The new copy
then showed the lost write.

Cause: A copy took any rounds that continued it, whenever they had been asked for.

Fix: A copy's state says when it began, and it takes nothing from an earlier request. Comparing with its last
confirmation instead would have let near processes starve a far one.

Cost: One more field in the local state, which 0.3.0 ignores.

Test: `test_a_reply_from_before_a_rollback_puts_no_lost_commit_in_the_new_copy` in `tests/checkout/test_lost_writes.py`.
