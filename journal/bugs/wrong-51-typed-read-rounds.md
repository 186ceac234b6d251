# wrong-51: a typed read rounds a `float` field

State: fixed

Found by: a tester, a model.

Showed: A transaction that changed another field saved the rounded number.

Cause: msgspec calls `float_hook` only for untyped values.

Fix: If a value has a number that a float cannot keep, `unrounded` looks through the typed result for that float,
and puts an `ExactFloat` there. Refusing every such read caused pier-03. Three smaller changes of a value went with it: `abs` and unary plus rounded an `ExactFloat`, a
sum was rounded past 12,900 digits, and two keys in a dataclass's dict could become one.

Cost: A value with 16 digits in a row is decoded twice in a typed read. A dataclass is encoded twice more when it is
written.

Test: `test_a_typed_read_that_would_round_is_refused`, and its neighbours in `tests/api/test_unchanged_values.py`.
