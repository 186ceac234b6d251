# hang-43: a call that is nested 1,100 deep is never answered

State: fixed

Found by: a tester, a model.

Showed: The refusal had no id, so the Node client waited for ever.

Cause: `ParseError` found the id with a recursive parser.

Fix: It blanks the inner lists and objects first, in one pass.

Cost: None.

Test: `test_a_call_that_is_nested_too_deeply_is_refused_under_its_id` in `tests/cli/test_rpc.py`.
