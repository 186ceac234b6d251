# loss-86: the Node client sends NaN as null

State: fixed

Found by: a tester, a model.

Showed: A patch to NaN deleted the field, and `if_version` or `at_least` of NaN was switched off. So was one of
`undefined`. A long number that was read and written back was rounded.

Cause: A bare `JSON.stringify` and `JSON.parse`.

Fix: The client refuses whatever is not plain JSON. It reads a number that would be rounded as an `Exact`, which it
writes back whole. Failing such a read was no option: an `add` whose total is long would have seemed unsaved.

Cost: The client is twice as long, and looks at each number of each reply.

Test: `test_it_refuses_what_json_would_change` and `test_a_value_that_it_reads_and_writes_back_keeps_every_digit` in
`tests/docs/test_node_client.py`.
