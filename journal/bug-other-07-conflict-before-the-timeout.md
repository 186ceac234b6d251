# other-07: conflict before the timeout

State: open

Found by: the `suspects` tester, a model.

Showed: Among hundreds of transactions on one key, some get `Conflict` at 90% of their timeout.

Cause: `api/attempts.py` keeps a tenth of the time for leaving the queue.

No fix has been made. Meanwhile: Raise `timeout`, or use `add`.

Test: `test_contended_transactions_are_refused_only_at_their_timeout`, in `tests/known_issues/`, expected to fail.
