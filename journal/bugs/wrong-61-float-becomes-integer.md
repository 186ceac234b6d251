# wrong-61: a float comes back as an integer

State: fixed

Found by: a tester, a model.

Showed: 1.2345678901234568e16 did so through `fields=` and through CSV.

Cause: A `Decimal` with an exponent of 0 is written with no point.

Fix: Such a number is given one decimal place as it is read.

Cost: A question takes one Python call for each fraction that it reads.

Test: `test_a_float_whose_exponent_uses_up_its_fraction_stays_a_float` in `tests/api/test_unchanged_values.py`.
