# buoy-03: `upgrade` does not cover the spares that 0.3.0 collected

State: fixed

Found by: a tester, a model.

Showed: 0.3.0 collected, and this release ran `upgrade` and `gc`. An older `head` was put back, and two writers won one
key.

Cause: Only a collection that deleted a segment stated the floor.

Fix: `upgrade` states it if the anchor's is lower. What 0.3.0 collects after that is still part of loss-79.

Cost: One GET for each `upgrade`, and a few more requests when it states the floor.

Test: `tests/copies/test_head_from_before_a_collection.py`.
