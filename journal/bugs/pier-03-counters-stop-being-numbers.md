# pier-03: counters made by `add` become text in Arrow, and cannot be read as `float`

State: fixed

Found by: a tester, a model.

Showed: The largest of 20 counters was found by their spelling, and 19 typed reads were refused.

Cause: Exact sums of floats have more digits than a float. The fixes of wrong-51 and wrong-62 took such numbers to be
rare.

Fix: A column of numbers that fits neither `int64` nor `float64` is a decimal, and is refused beyond 76 digits. A typed
read puts an `ExactFloat` in the rounded float's place. It still refuses if it cannot tell which stored number belongs
there.

Cost: A table with a decimal column reads its records a third time. Long whole numbers, which were text, are decimals
too. A `__post_init__` sees the rounded float.

Test: `test_a_float_field_keeps_every_digit` and `test_long_numbers_stay_numbers_in_arrow_and_parquet` in
`tests/api/test_unchanged_values.py`.
