# quay-10: `round` and `math.floor` of an `ExactFloat` use its nearest float

State: fixed

Found by: the tester `quay`, a model.

Showed: 12345678901234567890.25 was rounded to 12345678901234567168.

Cause: It inherited those methods from `float`.

Fix: They use its digits.

Test: `test_a_long_number_is_made_whole_from_all_of_its_digits` in `tests/api/test_unchanged_values.py`.
