# dates-02: `write_ids` misses a write that was saved under two of asyncio's helpers

State: fixed

Found by: a tester of the fixes, a model.

Showed: After a timeout around `gather(wait_for(put), slow)` or `gather(gather(put), slow)`, it said that nothing was
written.

Cause: A saved write was named only to its direct awaiter.

Fix: It is named to every `gather`, group and `wait_for` above it, up to the first of the user's own code.

Cost: None known.

Test: `test_a_timeout_names_a_write_that_was_saved_under_two_of_asyncios_helpers` (removed in 00423421), in
`tests/writer/test_interruptions.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
