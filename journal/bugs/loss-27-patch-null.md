# loss-27: `patch` with `null` replaces the whole record

State: fixed

Found by: the `earlier` tester, a model.

Showed: The `null` that jq prints for a missing field wiped the record, with exit 0.

Cause: A patch that was not an object took the value's place.

Fix: It is refused.

Cost: A script that replaced a value by such a patch must use `put`.

Test: `test_a_patch_that_is_no_object_is_refused` in `tests/api/test_plain_answers.py`.
