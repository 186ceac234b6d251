# buoy-11: with the wait off, `verify --bucket` passes a `head` that was put back

State: fixed

Found by: a tester, a model.

Showed: So did `backup` and `doctor`, though the later round's spare was in the bucket.

Cause: They look for the name that a store which waits gives that spare. With the wait off, it is named for its own
chain.

Fix: They list the later rounds, of every lineage.

Cost: A listing in place of a look-up.

Test: `tests/copies/test_heads_without_spares.py`.
