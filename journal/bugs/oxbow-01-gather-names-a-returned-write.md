# oxbow-01: a later `gather` names a write that had already returned

State: fixed

Found by: the tester `oxbow`, a model.

Showed: A program awaited a `put`'s task, and later gathered that task with something slow, ahead of an `add`. After a
timeout, `write_ids` gave the put's id, so the program took the add for saved. 0.3.0 gives none.

Cause: isle-03's fix hands an ended task's ids to every later gathering.

Fix: Gatherings skip a task that another task was awaiting as it ended. The task still keeps its ids: a first try dropped
them, and then a shield that was cancelled just as the task ended named nothing.

Test: `test_a_write_that_was_awaited_as_it_ended_is_not_named_by_a_later_gather` (removed in 00423421) in `tests/writer/test_unheard_writes.py`.

That left: A result that was taken after the task's end, which leaves no trace on the task, or through an earlier `gather` or
`asyncio.wait`.

Not chosen: Undoing isle-03's fix. That bug doubles a write, and takes a commoner program.

Last fix: `write_ids` is deleted, and a program uses a [handle](../write-handles.md). The test is
`test_a_write_that_has_returned_is_not_taken_for_a_later_one` in `tests/api/test_handles.py`.
