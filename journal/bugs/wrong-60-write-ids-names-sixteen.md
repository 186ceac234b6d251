# wrong-60: `write_ids` names only 16 of a call's saved writes

State: fixed

Found by: a tester, a model.

Showed: An interrupted `gc` had saved 24 commits, and `write_ids` named 16.

Cause: `writer/call/naming.py` kept the newest 16 writes of any block, since a block may be a runner's whole life.

Fix: A block keeps every write of a call that is still under way. Only those of calls that have returned are dropped.

Cost: A call of many steps holds their requests until it ends, as its `Call` already did.

Test: `test_every_step_of_a_long_call_is_named` in `tests/writer/test_write_ids.py`.

Second fix: A `TaskGroup` kept only its newest 10,000 ids. It now keeps them all, compressed, at a few bytes each for as
long as it lasts.

Test: `test_every_write_of_a_long_task_group_is_named` (removed in 00423421), in the same file.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
