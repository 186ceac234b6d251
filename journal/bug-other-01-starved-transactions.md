# other-01: starved transactions

State: open

Found by: the `core` and `suspects` testers, which are models.

Showed: A transaction that is slow, reads many busy keys or meets values over 64 KiB can lose to other writers until its
timeout.

Cause: A turn lasts 3 s (`checkout/turns.py`), and the right of way covers one key or range and does not hold back
attachments (`writer/right_of_way.py`).

No fix has been made. Meanwhile: Keep it short, or use `add`, `patch` or a lease.

Test: `test_a_slow_transaction_gets_through_beside_quick_ones`, `test_a_transaction_gets_through_beside_large_values`,
`test_a_transaction_on_many_busy_keys_gets_through`, in `tests/known_issues/`, expected to fail.
