# pier-06: a typed read rounds a `datetime` field

State: fixed

Found by: a tester, a model.

Showed: A time with nanoseconds was written back as the next day.

Cause: msgspec rounds to microseconds, and only floats were checked.

Fix: A read that would round a `datetime`, `time` or `timedelta` is refused, as a value or as a key.

Cost: Such a field must be read as a `str`.

Test: `test_a_typed_read_that_would_round_is_refused` in `tests/api/test_unchanged_values.py`.
