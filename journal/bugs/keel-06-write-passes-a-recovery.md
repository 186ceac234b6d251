# keel-06: an open database's write passes a recovery

State: fixed

Found by: a tester, a model.

Showed: A put that had been throttled for 3 s was saved after a `recover`.

Cause: That of wrong-41.

Fix: [One lineage for each call](../one-lineage-for-each-call.md).

Cost: See that entry.

Test: `test_a_write_that_a_recovery_overtakes_is_a_conflict` in `tests/writer/test_call_lineage.py`.
