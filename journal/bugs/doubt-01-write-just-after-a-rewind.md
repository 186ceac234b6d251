# doubt-01: a write that begins just after a rewind is refused

State: fixed

Found by: the promise check's storms.

Showed: Nine writes in three storms were a `Conflict`, though someone had seen the rewind before they began.

Cause: The fix of wrong-41 counts any doubt against the write, and the bucket's dates leave up to 3 s of it. Before,
such doubt let a write pass a rewind.

Fix: A call that has read nothing cannot tell a rewind just before its start from one just after, so no rule in the writer
can be right for both. Instead nobody sees a new lineage until the doubt is over. A checkout holds the reply back for up
to 3 s, unless the dates in it show that the lineage is older. `rewind` and `recover` wait in the same way. The writer's
rule is as it was, so wrong-41 stays fixed.

Cost: A rewind or a recovery pauses every checkout's writes and current reads for up to 3 s, which can take a call past
a short timeout.

Test: `test_a_write_is_saved_as_soon_as_anyone_has_seen_the_lineage` in `tests/writer/test_call_lineage.py`. The storms'
judge allowed this error for a while, and no longer does.
