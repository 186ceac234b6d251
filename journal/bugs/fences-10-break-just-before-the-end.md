# fences-10: a block that raises `LeaseLost` at its end has freed its work

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: After a break just before a block's end, its pool and programs overwrote the next holder's record.

Cause: The block let its work go by its own deadline, before the release asked the log.

Fix: The work stays fenced until the release, or the job's end, is answered. A write that the release itself refuses
waits for that answer, and is sent again if the work is let go. A holder that dies first lets nothing go. A release that
gets no answer lets the work go: the deadline had not passed when the block ended, so nobody else held the lease.

Cost: Such a write waits for the release, and through an outage for a job's end. A `gc`, `snapshot`, `move` or `recover`
that left-over work begins during the release can be refused, and so can a write of a program that runs 0.2.0.

Test: `test_a_write_during_the_release_is_saved_only_if_the_lease_was_held`,
`test_a_callables_work_is_let_go_only_if_its_result_is_taken` and
`test_work_that_writes_through_its_blocks_return_saves_each_write_once` in `tests/leases/test_handed_on_work.py`.
