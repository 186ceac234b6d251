# stalls-04: `scan --sum` ends with a traceback past 4,300 digits

State: fixed

Found by: a tester, a model.

Showed: The sum of two numbers of 4,300 digits raised `ValueError`, and the command exited 1.

Cause: Python refuses to print so long an integer.

Fix: A whole sum that is longer than any value may be is refused, as `add` refuses one.

Test: `test_a_sum_with_more_digits_than_any_value_may_have_is_refused`.
