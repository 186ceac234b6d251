# hang-08: with Ceph's traits, a move back to a cleared place never finishes

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** The old place was closed, every attempt to open the new one got 412, and neither took writes.

**Cause.** As in leak-04, the place's `traits` were gone and it was not tested, so `If-Match` was sent in quotes.

**Fix.** Every move tests its target before it closes anything.

**Cost.** As in leak-04.

**Test.** In `tests/bucket/test_traits.py`, `test_a_move_back_to_a_cleared_place_stores_its_traits_again`.
