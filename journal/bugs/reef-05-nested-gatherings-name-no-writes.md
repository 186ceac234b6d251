# reef-05: `write_ids` misses the saved writes of a nested `gather` or `TaskGroup`

State: fixed

Found by: a tester, a model.

Showed: A helper gathered four `add`s and something slow, under another `gather`. After a timeout, `write_ids` named
none of the four.

Cause: The ids stayed with the inner one, whose exception the outer one dropped.

Fix: Each gathering or group knows those under it that have ids, and names those whose results have not returned.

Cost: One walk up the awaiting tasks for each gathering or group that writes.

Test: `test_saved_writes_that_a_nested_gathering_has_not_returned_are_named` in `tests/writer/test_write_ids.py`.

Second fix: A saved write's result is followed through `asyncio.shield`. The test is
`test_a_saved_write_under_a_shield_in_an_interrupted_gather_is_named`.

Third fix: A shielded write that was still under way was not named, since it may yet draw another id. A shield that is
cancelled now tells its awaiters of the calls under it, and `write_ids` fixes their ids. Such a call goes on under those, and
raises `Unavailable` if it needs another, or had none yet. Unless `write_ids` is called, it goes on as before. The tests are
in `tests/writer/test_unheard_writes.py`.
