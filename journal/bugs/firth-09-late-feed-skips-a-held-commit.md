# firth-09: a feed that is opened in an outage skips a commit that was already on its way

State: fixed

Found by: a tester, a model.

Showed: A swap was held from before `watch` began until 5 s after. The feed gave only the next commit.

Cause: A late feed goes by when each round was built, and not by when it was stored.

Tried: Expiry's dates allow for that delay, but made feeds replay old commits (firth-01).

Fix: Of the rounds that were built before the call, only the last can have been stored after it. The feed includes that
one unless the next round, or the date of `head`, shows that it was stored in time.

Cost: If those dates leave doubt, a late feed begins one round early.

Test: `test_a_feed_opened_in_an_outage_gives_a_commit_that_was_on_its_way` in `tests/api/test_feed_starts.py`.
