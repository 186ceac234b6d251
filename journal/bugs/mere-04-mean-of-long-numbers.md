# mere-04: `statistics.mean` refused an `ExactFloat`

State: fixed

Found by: the tester `mere`, a model. 0.3.0 has it too.

Showed: `TypeError`, once `add` had made a long number among the values.

Cause: `statistics` passes a `Fraction` to the values' type, and `Decimal` takes none.

Fix: Such a number becomes its nearest float first, as it would for floats.

Test: `test_the_standard_statistics_take_a_long_number`, in `tests/api/test_unchanged_values.py`.
