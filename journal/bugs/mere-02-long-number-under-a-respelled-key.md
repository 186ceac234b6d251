# mere-02: a typed read refuses a long number under a key that is a time or a UUID

State: fixed

Found by: a tester, a model.

Showed: `dict[datetime, float]` was refused if a sum from `add` was under a key that ended in `+00:00`.

Cause: A float was matched with its stored number by its path, and msgspec spells that key with `Z`.

Fix: That of [mere-01](mere-01-typed-read-undoes-rounding.md), which uses no paths for numbers. So a number may also be
copied to another field, or be in a list with one that rounds alike.

Cost: As for mere-01.

Test: `test_long_numbers_are_kept_under_respelled_keys_and_beside_their_like` in `tests/api/test_unchanged_values.py`.
