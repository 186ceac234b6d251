# reef-05: `write_ids` misses the saved writes of a nested `gather` or `TaskGroup`

State: partly fixed

Found by: a tester, a model.

Showed: A helper gathered four `add`s and something slow, under another `gather`. After a timeout, `write_ids` named
none of the four.

Cause: The ids stayed with the inner one, whose exception the outer one dropped.

Fix: Each gathering or group knows those under it that have ids, and names those whose results have not returned.

Cost: One walk up the awaiting tasks for each gathering or group that writes.

Test: `test_saved_writes_that_a_nested_gathering_has_not_returned_are_named` in `tests/writer/test_write_ids.py`.

Still open: A write under `asyncio.shield` is not named. Following a shield as a `gather` is followed would also
withdraw the write that it protects, so that was not built. The test of this is in
`tests/known_issues/test_open_unheard_writes.py`.
