# reef-05: `write_ids` misses the saved writes of a nested `gather` or `TaskGroup`

State: fixed

Found by: a tester, a model.

Showed: A helper gathered four `add`s and something slow, under another `gather`. After a timeout, `write_ids` named
none of the four.

Cause: The ids stayed with the inner one, whose exception the outer one dropped.

Fix: Each gathering or group knows those under it that have ids, and names those whose results have not returned.

Cost: One walk up the awaiting tasks for each gathering or group that writes.

Test: `test_saved_writes_that_a_nested_gathering_has_not_returned_are_named` (removed in 00423421) in `tests/writer/test_write_ids.py`.

Second fix: A saved write's result is followed through `asyncio.shield`. The test is
`test_a_saved_write_under_a_shield_in_an_interrupted_gather_is_named` (removed in 00423421).

Third fix: A shielded write that was still under way was not named, since it may yet draw another id. A shield that is
cancelled now tells its awaiters of the calls under it, and `write_ids` fixes their ids. Such a call goes on under those, and
raises `Unavailable` if it needs another, or had none yet. Unless `write_ids` is called, it goes on as before. The tests are
in `tests/writer/test_unheard_writes.py`.

That left: A shield over a gathering or task that is made after the call began, which the tester `oxbow`, a model, found.
A timeout of `shield(gather(task))`, or of a shielded coroutine that awaits the task, gives no id, and the write is then saved.
With eager tasks every call begins before its `gather`: 40 of 40 timeouts missed it. `naming_to_shields` finds the futures above a
call only as it begins. A shielded coroutine that has not yet reached its call also gives no id, and writes later.

Not tried: Walking up again from each future that gets a new callback. That would add to the cost in
[oxbow-03](oxbow-03-write-slows-with-its-waiters.md).

Last fix: `write_ids` is deleted, and a program uses a [handle](../write-handles.md). The test is
`test_a_write_that_began_before_its_shielded_gather_is_stopped` in `tests/api/test_handles.py`.
