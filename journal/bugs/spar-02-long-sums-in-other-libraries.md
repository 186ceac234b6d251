# spar-02: other libraries refuse the exact sums of floats

State: open

Found by: the tester `spar`, a model.

Showed: With counters that `add` had made from floats, DuckDB refused a product of the decimal column, and could not
read one of over 38 digits. `msgspec.json.encode` refused a typed read's value.

Cause: Since the fixes of wrong-51 and pier-03, such numbers are not rounded, and those libraries do not take their
types.

Fix: None was tried. An error is better than a silent rounding, so those fixes stay.

Test: `tests/known_issues/test_open_long_numbers.py`, for msgspec.
