# wick-01: a circular value blocked the Node client

State: fixed

Found by: the tester `wick`, a model.

Showed: A put of 0.5 MB with a reference to itself blocked the event loop for over 40 s, and cost the program its lease.

Cause: Since the fix of mere-06, `encode` walks the value itself, without the check that `JSON.stringify` has.

Fix: It refuses a value that is inside itself.

Test: `test_a_value_that_holds_itself_is_refused_but_one_may_repeat_a_part`, in `tests/docs/test_node_client.py`.
