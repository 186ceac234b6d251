# keel-05: a revert that a rewind overtakes writes over the rewound records

State: fixed

Found by: a tester, a model.

Showed: A throttled revert exited 0 after a rewind, and undid the state that the rewind had chosen.

Cause: It planned again after any `Conflict`, and compared lineages only once a step was saved.

Fix: [One lineage for each call](../one-lineage-for-each-call.md).

Cost: See that entry.

Test: `test_a_call_that_a_rewind_overtakes_is_a_conflict` in `tests/writer/test_call_lineage.py`.
