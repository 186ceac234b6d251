# spares-05: on a slow uplink a spare never gets through

State: fixed

Found by: a tester of the fixes, a model.

Showed: At 12 kB/s a put of 30 kB ended unknown, and the checkout could write nothing more.

Cause: The spare's timeout of 2 s never grew. It came with the fix of loss-51.

Fix: Each try gets three times as long as the last took, up to a second for each kilobyte.

Cost: None known.

Test: `test_a_spare_that_takes_longer_than_a_small_request_gets_through`, in `tests/replica/test_spares.py`.
