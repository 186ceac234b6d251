# other-46: a slow last write before a move did not expire

State: fixed

Found by: a tester, a model.

Showed: After a write that took 4 s and a `move`, `gc` left a record of over twice its `keep` until the next write.

Cause: The move's round had no `made_by`, and so could not say how late the round before it was.

Fix: It is dated as any other round is.

Cost: None.

Test: `test_a_round_that_is_stored_long_after_it_was_built_counts_from_then` in `tests/maintenance/test_expiry.py`.


It came back with [counted ages](../counted-ages.md), in 3 runs of 9, for another reason. A process stamped a commit only half a second after it saw it, or as it closed, so one that was killed
just after its write began no count. A write is now stamped before it is reported, at most twice a second. The test is `test_a_write_is_counted_though_its_process_dies_at_once`.
