# sweep-05: an unexpected error ends a heartbeat's renewals for good

State: fixed

Found by: a developer, a model, from a lead. It was shown only with a planted error.

Showed: After one `MemoryError` in a renewal, the lease was lost with a healthy bucket.

Cause: A holder starts each heartbeat's task once. The loops above it, `Renewals._tick` and `DeadlineTable._run`, were
already guarded.

Fix: The task notes the error as a failed renewal, and goes on.

Test: `test_renewals_start_again_after_an_unexpected_error` in `tests/leases/test_renewals_go_on.py`.
