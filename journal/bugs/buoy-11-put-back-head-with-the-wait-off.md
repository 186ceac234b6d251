# buoy-11: with the wait off, `verify --bucket` passes a `head` that was put back

State: open

Found by: a tester, a model.

Showed: So did `backup` and `doctor`, though the later round's spare was in the bucket.

Cause: They look for the name that a store which waits gives that spare. With the wait off, it is named for its own
chain.

Fix: None was tried. They could list the later rounds, as `find_reached` does.

Cost: None.

Test: `tests/known_issues/test_open_spare_waits.py`.
