# loss-22: `recover --to` a place that the store has left makes a second live store

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** It exited 0, and both places took writes.

**Cause.** Only the checkout's own forwarding addresses were followed, and not the target's.

**Fix.** It came with format 2. It follows both, and exits 4 on finding the store healthy.

**Cost.** None known.

**Test.** In `tests/copies/test_recovery_elsewhere.py`, `test_the_new_place_can_show_that_the_store_is_live_elsewhere` (removed in 88a846b8).
