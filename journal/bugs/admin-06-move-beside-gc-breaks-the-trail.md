# admin-06: a `gc` that overlaps a `move` leaves a hole in the trail

State: fixed

Found by: a tester, a model.

Showed: Both exited 0. Every later `backup` to the usual place exited 10.

Cause: The collector extended the trail at the old place after the move had copied it, and committed its floor at the
new one.

Fix: The floor's commit has the precondition that the store has recorded no departure since the collection was planned.
If it has, the collector starts again at the new place. The first fix extended the trail again after the floor, which a
kill could prevent. That stays for the moves of older releases, which record none.

Cost: Such a collection reads the history twice.

Test: `tests/maintenance/test_trail_beside_others.py` and `tests/maintenance/test_erasure_beside_others.py`.
