# holm-08: a recovery that was given up stops a store that later moves there

State: fixed

Found by: a tester, a model.

Showed: `move` exited 0, and the next write stopped the store. The fix of buoy-01 caused this.

Cause: The anchor that the recovery stored before its swap named no home, so it counted against later ones too.

Fix: It has the id that a home made at that time would have.

Cost: None.

Test: `tests/copies/test_heads_without_spares.py`.
