# wrong-54: an offline read answered from a store that had been deleted and made again

State: fixed

Found by: a tester, a model.

Showed: `status` said `diverged`, but `get --offline` gave the old value.

Cause: The fix of [local-01](local-01-refused-join-marks-a-sound-checkout.md) never marked the copy when the answer was
another store's.

Fix: It is marked then too. The answer must still come from the checkout's own URL and server.

Cost: None.

Test: `test_a_store_that_was_deleted_and_made_again_stops_offline_reads` in `tests/checkout/test_divergence_mark.py`.
