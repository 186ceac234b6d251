# fences-06: `write_ids` is empty although a task has saved its write

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: If a timeout or a cancel came just as a task's or a `gather`'s writes ended, `write_ids` said that nothing was
written.

Cause: A task that is cancelled between a future's end and its own waking gets a fresh `CancelledError` in place of the
result.

Fix: `writer/awaiters.py` puts a callback just ahead of the waking. If the awaiter is about to be cancelled, the ids go
into the cancellation's message, whose text stays as it was. Matching the error to the `await` by its traceback was
rejected: in a loop it would name an earlier write.

Cost: One more callback for each write that is a task of its own.

Test: `test_a_cancel_that_takes_the_place_of_a_result_names_its_writes_and_no_earlier_ones` (removed in 00423421), in
`tests/writer/test_interruptions.py`.

Since: [Handles](../write-handles.md) have replaced `write_ids` and its tests.
