# wrong-37: an `in` filter loses its values when a read is tried again

State: fixed

Found by: a tester, a model.

Showed: On demand, a filter whose values were an iterator found 0 of 2,000 records.

Cause: Each try built the conditions anew, and the first had drained the iterator.

Fix: `scan` builds its conditions and fields once, at the call.

Cost: An async `scan` refuses a bad filter at the call, and not at the `await`.

Test: `test_an_iterator_in_a_filter_serves_every_try` in `tests/queries/test_retried_scans.py`.
