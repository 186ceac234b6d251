# mere-06: in the Node client, a deep copy turned a long number into an object

State: fixed

Found by: a tester, a model.

Showed: A value that was read, copied with `structuredClone` and written back had `{"text": "..."}` in place of its
64-bit id. `JSON.stringify` printed the same.

Cause: A regression from adding `Exact`, whose copy was a plain object. The client of 0.3.0 rounded the number instead.

Fix: Each `Exact` has a field `toJSON` that throws. So `JSON.stringify` and `structuredClone` fail, and a copy of its
fields is refused. `encode` now walks the value itself, since `JSON.stringify` would call that field.

Cost: `JSON.stringify` throws on a value that holds such a number, as it does on a `BigInt`.

Test: `test_no_copy_turns_a_long_number_into_an_object` in `tests/docs/test_node_client.py`.
