# wrong-47: a served `get` overtakes the `sync` before it

State: fixed

Found by: a tester, a model.

Showed: The `get` gave an older commit than the `sync` had reached.

Cause: `Call.must_follow` ordered two reads only if neither named a key.

Fix: Reads follow the same rule as writes.

Cost: On one connection a `get` waits behind a scan, and current reads of one key take a round trip each.

Test: `test_no_call_overtakes_an_earlier_one_that_it_could_tell_from` in `tests/cli/test_rpc.py`.
