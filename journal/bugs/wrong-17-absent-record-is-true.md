# wrong-17: `if db.get(key):` passes for an absent key

State: fixed

Found by: the `earlier` tester, a model.

Showed: The test passed for an approval that did not exist.

Cause: A `Record` had no truth value of its own, so it was always true.

Fix: An absent `Record` and an empty `Scan` are false.

Cost: Code that tells one from `None` must test `is not None`.

Test: `test_records_and_scans_are_true_only_if_they_found_something` in `tests/api/test_plain_answers.py`.
