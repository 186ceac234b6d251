# isle-03: `write_ids` misses a write whose task ended before it was gathered

State: fixed

Found by: a tester, a model.

Showed: Four `add`s were started as tasks, and were saved. A later `gather` of them timed out, and `write_ids` was
empty.

Cause: A saved write is told only to those who await its task as it ends.

Fix: The task keeps its ids, and each new gathering takes those of its ended children. Nothing leads from a cancelled
`gather`'s exception to its children, so the constructor of asyncio's gathering is wrapped.

Cost: Once a task has ended with a write, each `gather` of the process looks once at its children.

Test: `test_a_write_whose_task_ended_before_its_gather_began_is_named` (removed in 00423421) in `tests/writer/test_unheard_writes.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
