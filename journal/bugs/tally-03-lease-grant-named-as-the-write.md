# tally-03: `write_ids` names a lease's grant as the caller's write

State: fixed

Found by: the tester who recorded load, a model.

Showed: After a timeout around a block, `outcome` said "saved" of the only id, though the block had never begun.

Cause: Taking and releasing a lease were not marked as errands, as joining its line was.

Fix: They are.

Cost: None known.

Test: `test_a_leases_own_commits_are_not_named_as_the_callers`, in `tests/writer/test_interruptions.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
