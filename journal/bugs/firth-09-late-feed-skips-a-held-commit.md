# firth-09: a feed that is opened in an outage skips a commit that was already on its way

State: open

Found by: a tester, a model.

Showed: A swap was held from before `watch` began until 5 s after. The feed gave only the next commit.

Cause: A late feed goes by when each round was built, and not by when it was stored.

Tried: Expiry's dates allow for that delay, but made feeds replay old commits (firth-01). The dating in
`writer/lineage.py` is left to try.

Test: In `tests/known_issues/test_open_late_feeds.py`.
