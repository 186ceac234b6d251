# scribe-03: a revert of several commits goes on through a rewind

State: fixed

Found by: a tester of the fixes, a model. 0.2.2 has it too.

Showed: A teammate rewound the store after the first of a revert's two commits. The revert wrote the second, and said that it
had put back 40 records. The store had 20.

Cause: Each step was planned in the lineage of its own view, and planned again after any `Conflict`.

Fix: Once a step is saved, a plan in another lineage ends the revert with `Unfinished`, as in `delete_prefix`. Before that it
may still plan again, since every key is checked anew.

Cost: A rewind that keeps the earlier steps stops it too.

Test: `test_a_rewind_stops_the_steps`, in `tests/history/test_revert.py`.
