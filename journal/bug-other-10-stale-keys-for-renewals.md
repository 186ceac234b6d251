# other-10: stale keys for renewals

State: open

Found by: the `leads` tester, a model.

Showed: If the source of temporary keys is down, a new lease can be lost though the process has valid keys.

Cause: Renewals have their own copy of the keys, in `bucket/credentials.py`, which is not refreshed while no lease is
held.

No fix has been made. Meanwhile: Take the lease again once the source is back.

Test: `test_a_holder_renews_with_the_keys_that_its_process_has`, in `tests/known_issues/`, expected to fail.
