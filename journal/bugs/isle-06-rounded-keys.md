# isle-06: a typed read rounds the keys of a `dict[float, ...]`

State: fixed

Found by: the tester `isle`, a model.

Showed: Two keys that round alike became one, so a write-back dropped an entry.

Cause: Stored keys are text, and only numbers and times were checked.

Fix: A stored key that spells a number is checked as one, so the read is refused.

Test: `test_a_dicts_key_is_not_rounded`.
