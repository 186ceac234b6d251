# cove-13: a write passes a recovery or a rewind whose swap was delayed

State: fixed

Found by: a tester, a model.

Showed: A put began while `recover`'s swap was being throttled, and was saved 8 s later in the new lineage.

Cause: The lineage was dated by when it was prepared.

Fix: The second fix of wrong-41, which dates it by when it was stored.

Cost: See that entry.

Test: `test_a_write_passes_no_rewind_that_was_sent_before_it_and_landed_after` in `tests/writer/test_call_lineage.py`.
