# third-01: blocking writes between a loop's spells starve an async write

State: fixed

Found by: a tester of the last fixes, a model.

Showed: Beside blocking writes from a loop's callbacks, or between its spells, an async write never ended.

Cause: The fixes of dates-04 and dates-07 had each of those cancel it, and it was sent again without end.

Fix: A write that has been sent again after a cancel is left alone, unless `write_ids` has named it.

Cost: In such a program an async write is sent twice.

Test: `test_a_write_that_was_cancelled_on_a_stopped_loop_goes_on`, in
`tests/writer/test_interruptions.py`.

Limit: If that second sending is interrupted in turn, and nobody asks for its id, a blocking write does not wait for it.

Later: The blocking write now [finishes the async one](../stopped-loops.md), which ends that limit.
