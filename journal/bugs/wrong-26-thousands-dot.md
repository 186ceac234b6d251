# wrong-26: as an `int`, the German `12.000` was stored as 12

State: fixed

**Found by** the `leads` tester, a model.

**Showed.** The import exited 0.

**Cause.** Any fraction of zeros was allowed, for `41.0`.

**Fix.** One to three digits followed by `.000` are refused.

**Cost.** Whole numbers written to three decimal places need the type `number`.

**Test.** `test_a_dot_between_thousands_is_not_a_decimal_point`.
