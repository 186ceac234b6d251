# loss-53: the second run of `recover --to` takes the other history

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** After a rollback and new writes, `recover --to` was killed once it had closed the old place. The second run
exited 0 without its own checkout's three saved writes.

**Cause.** With `head` closed, salvage skipped to any later snapshot of the same lineage, with no check that the
checkout led there.

**Fix.** It skips only if the trail proves that, or else no round that it has read, and no record, contradicts it.

**Cost.** Without the trail, it compares the records of both states. Not measured.

**Test.** In `tests/copies/test_left_out.py`,
`test_a_second_run_does_not_go_over_to_the_history_that_the_first_discarded`.
