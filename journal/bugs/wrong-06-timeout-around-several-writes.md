# wrong-06: a timeout around gather or a TaskGroup does not name all of its writes

State: fixed

Found by: the clients tester, a model.

Showed: Of five saved writes, `write_ids` named one under `gather`, and none under a `TaskGroup`.

Cause: Both drop their children's exceptions, which were the only place that held the ids.

Fix: An interrupted write tells each `gather`, group and `wait_for` above it that is being cancelled, and `write_ids`
asks those that the error passed through (`writer/awaiters.py`). Naming whatever was cancelled at the same moment was
rejected: another caller's saved write would pass for one's own.

Cost: It reads private attributes of asyncio.

Test: `test_timeouts_that_fire_together_each_name_all_of_their_own_writes_and_no_others` (removed in 00423421) in
`tests/writer/test_interruptions.py`.
