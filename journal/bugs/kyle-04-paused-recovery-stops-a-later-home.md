# kyle-04: a paused recovery stops a store that has moved there meanwhile

State: fixed

Found by: a tester, a model.

Showed: The recovery was refused, and the moved store's next write stopped it. The fix of buoy-01 caused this.

Cause: The recovery replaced the new home's anchor with a higher round, under a later id.

Fix: That of kyle-01.

Cost: None.

Test: `tests/copies/test_heads_without_spares.py`.
