# quay-03: an operator that is an enum's member acts as `==`

State: fixed

Found by: a tester, a model.

Showed: `Op.NE`, of a `(str, Enum)`, found just the records that it should leave out.

Cause: `str` of such a member is its name.

Fix: The operator is read as names are, by `encode_text`.

Cost: None.

Test: `test_an_operator_may_be_a_member_of_an_enum` in `tests/queries/test_retried_scans.py`.
