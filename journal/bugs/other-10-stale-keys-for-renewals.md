# other-10: a lease was lost for stale keys while the process's writes worked

State: fixed

Found by: the `leads` tester, a model.

Showed: With the source of temporary keys down, a new lease was never renewed, though the process had valid keys.

Cause: Renewals have their own copy of the keys, which was not refreshed while no lease was held.

Fix: Each copy takes the newest keys that any of them has found.

Cost: none known.

Test: `test_a_twin_signs_with_keys_that_were_found_since_it_was_made`, in `tests/bucket/test_s3_stale_keys.py`.
