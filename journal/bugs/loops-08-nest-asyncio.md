# loops-08: under `nest_asyncio` an interrupted rewind lands after a later write

State: fixed

Found by: a tester of [stopped loops](../stopped-loops.md), a model. 0.2.3 has it too.

Showed: Ctrl-C ended `run_until_complete` during a rewind, a blocking `put` went ahead, and the rewind then undid it.
`write_ids` also named no id for an interrupted put that was under way.

Cause: That library's `run_until_complete` installs no hook for async generators, so all of its runs looked like one.

Fix: On a loop that it has patched, the frame of `run_until_complete` marks a run. Runs can nest there, so a run is current
while it is anywhere on the stack, and a write does not wait for the calls of a run around it.

Test: `test_writes_stay_in_order_under_nest_asyncio`, in `tests/writer/test_nested_loops.py`.
