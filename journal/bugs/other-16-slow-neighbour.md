# other-16: a join waits 31 s for a slow neighbour's download

State: fixed

Found by: the `earlier` tester, a model.

Showed: The two shared a cache, and only one had a slow network.

Cause: A process waited up to 30 s for a download that another had begun.

Fix: One waiter tries for itself after 0.6 s, and again at growing intervals. See
[slow links](../costs-follow-the-answer.md#slow-links).

Cost: Some bytes are downloaded twice.

Test: `test_a_slow_neighbour_is_overtaken_but_not_by_all_who_are_as_slow` in `tests/replica/test_sharing.py`.
