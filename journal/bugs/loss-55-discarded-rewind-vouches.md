# loss-55: a checkout loses a saved write that a recovery left out, and keeps no copy

State: fixed

**Found by** the tester of open leads, a model.

**Showed.** After a rollback with a rewind on each side, and a recovery, a checkout of the other history caught up
silently.

**Cause.** The new index listed the discarded history's rewind as an ancestor, and its fork proved that checkout a
prefix.

**Fix.** Lineages that begin in the disputed rounds are left out.

**Cost.** None known.

**Test.** In `tests/copies/test_left_out.py`, `test_a_discarded_rewind_vouches_for_no_checkout`.
