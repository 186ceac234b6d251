# owed-05: under `run_until_complete`, `write_ids` names a lease's grant

State: fixed

Found by: a tester, a model.

Showed: After Ctrl-C while a block waited for its grant, `outcome` said "saved" of the only id, though the block had never
begun.

Cause: The fix of tally-03 hid errands only from the calls around them. A stopped loop's writes are taken from the list of
all that are under way, and so are those of a database that an interruption closes. Unasked upkeep was not an errand at all.

Fix: A write remembers that it is an errand, and both places leave those out. Upkeep in the background and at `close` is one.

Cost: None known.

Test: `test_a_signal_that_ends_run_until_complete_does_not_name_a_grant` (removed in 00423421) and the two after it, in
`tests/writer/test_interruptions.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
