# buoy-01: a `head` from before a move back takes a write

State: open

Found by: a tester, a model.

Showed: A store moved away and back, and an earlier `head` was put back. `verify --bucket` passed, and two writers won
one key. So too after an emptied prefix was recovered.

Cause: The earlier spares are gone, and the anchor states no floor until an `upgrade`, or a collection that deletes a
segment.

Fix: None was tried. A move could state the floor at its target before it closes the old place. A recovery that creates
the anchor could put the round that it holds in it.

Cost: None.

Test: `tests/known_issues/test_open_spare_waits.py`.
