# leak-04: after a move back to a cleared place, writers stop asking for encryption

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** All of the old place but `head` had been deleted, as the manual allows. After a move back, writes asked for
no encryption.

**Cause.** The test of a place, which also stores its `traits`, was skipped where a forwarding address stood.

**Fix.** Every move tests its target.

**Cost.** A move onto a backup or a closed place makes that test's requests.

**Test.** In `tests/bucket/test_traits.py`, `test_a_move_back_to_a_cleared_place_stores_its_traits_again`.
