# reef-05: `write_ids` misses the saved writes of a nested `gather` or `TaskGroup`

State: partly fixed

Found by: a tester, a model.

Showed: A helper gathered four `add`s and something slow, under another `gather`. After a timeout, `write_ids` named
none of the four.

Cause: The ids stayed with the inner one, whose exception the outer one dropped.

Fix: Each gathering or group knows those under it that have ids, and names those whose results have not returned.

Cost: One walk up the awaiting tasks for each gathering or group that writes.

Test: `test_saved_writes_that_a_nested_gathering_has_not_returned_are_named` in `tests/writer/test_write_ids.py`.

Second fix: A saved write's result is followed through `asyncio.shield`. The test is
`test_a_saved_write_under_a_shield_in_an_interrupted_gather_is_named`.

Still open: A shielded write that is still under way is not named. It may yet draw another id, so naming it truly means
withdrawing it, which is what the shield forbids. The test of this is in
`tests/known_issues/test_open_unheard_writes.py`.
