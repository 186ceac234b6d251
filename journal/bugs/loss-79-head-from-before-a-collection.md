# loss-79: a `head` from before a collection takes a write

State: partly fixed

Found by: a tester, a model.

Showed: In a store that waits, `head` was put back after `gc`. `put --if-absent` of a key that was taken was saved, under a
used commit number.

Cause: The spare that would have shown it up had been collected, and writers read nothing else.

Fix: A collection first states its floor in the anchor, which a writer already reads beside each spare. A `head` that is
short of it stops the store. If the anchor is lost or unreadable, later segments and the trail stand in.

Comparing the trail before a process's first write was not built. The trail covers only dropped history, while spares go
after an hour. It can have 16 MB, and a process that has written before would not look again.

Cost: One LIST, one PUT and two GETs for a collection. None for a write. A collection by release 0.3.0 states nothing, so the
spares that it deletes are covered only from the next `upgrade`, or collection of this release that deletes a segment.

Test: `tests/copies/test_head_from_before_a_collection.py`.

Still open: Three cases are not covered. A collection by 0.3.0 states no floor. With an unreadable anchor, a `head` that
is put back to a rewind's fork has no later segment in its lineage. And on a server like MinIO, a reader does not read
the anchor, so it shows a round that a killed writer built on such a `head` (buoy-10). Nothing more was tried. A writer could list
all lineages whenever the anchor states nothing, and a reader could read the anchor before it stores a spare. The test
of this is in `tests/known_issues/test_open_rollbacks.py`.
