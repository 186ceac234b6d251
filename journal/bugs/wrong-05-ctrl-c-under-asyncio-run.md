# wrong-05: after Ctrl-C under asyncio.run, write_ids calls a saved write unwritten

State: fixed

Found by: the clients and core testers, a model.

Showed: `write_ids` of the `KeyboardInterrupt` was empty, and the write was saved.

Cause: `asyncio.run` raises a new exception in place of the `CancelledError` that had the ids.

Fix: `write_ids` follows that one link. A `KeyboardInterrupt` or `SystemExit` that makes `asyncio.run` end its tasks, or
that closes a database, is given the ids of the writes that this cuts short. One that ends a bare
`run_until_complete` names the writes that are still under way on that loop.

Cost: none known.

Test: `test_a_signal_that_ends_asyncio_run_names_the_write` (removed in 00423421) in `tests/writer/test_interruptions.py`.
