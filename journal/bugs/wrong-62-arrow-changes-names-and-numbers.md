# wrong-62: Arrow cuts a field's name at a NUL

State: fixed

Found by: a tester, a model.

Showed: Columns collided, even with `key`. Arrow and Parquet also rounded long fractions, as the manual admitted.

Cause: Arrow's C interface ends a name there. Every fraction was taken to fit `float64`.

Fix: The stream refuses such a name. A column with a fraction that a float would round is a decimal. It was
first made text, which caused pier-03.

Cost: The pass that finds the columns' types checks each fraction.

Test: `test_an_arrow_stream_refuses_a_name_that_it_would_cut` and `test_arrow_has_a_long_fraction_as_a_decimal` in
`tests/api/test_unchanged_values.py`.
