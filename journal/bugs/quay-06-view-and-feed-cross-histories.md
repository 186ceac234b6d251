# quay-06: a view of the past, and a feed, went on in another history

State: fixed

Found by: a tester, a model.

Showed: Across a rollback and `join --set-aside`, a blocking `view(at=2)` changed its answer. An unread `watch(after=4)`
skipped the new commits 2 to 4.

Cause: Both kept only a commit's number.

Fix: Both keep the `Footing` of [quay-05](quay-05-open-database-reads-a-lost-history.md) from the call that made them.

Cost: None.

Test: `test_a_blocking_view_of_the_past_never_changes_its_answer` and
`test_an_unread_feed_goes_on_only_in_its_own_history`, in `tests/history/test_replaced_copy.py`.
