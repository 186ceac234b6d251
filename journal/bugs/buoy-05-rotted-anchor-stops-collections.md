# buoy-05: on MinIO, a rotted anchor stops every collection

State: fixed

Found by: a tester, a model.

Showed: With one bit of the anchor's `xl.meta` flipped, no erasure could finish. The fix of loss-79 caused this.

Cause: MinIO answers a conditional PUT of that object with 500. It takes a PUT with no condition.

Fix: If the anchor can be neither swapped nor read, it is overwritten with text that reads as damaged, and then swapped.
Writing the floor with no condition could lower it, if that PUT landed late.

Cost: That collection first waits out one timeout. If the server refuses that PUT too, the collection still fails and
says so.

Test: `tests/copies/test_head_from_before_a_collection.py`.
