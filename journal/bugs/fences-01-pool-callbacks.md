# fences-01: a pool's callbacks save after the lease is lost

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: A paused holder's `add_done_callback` or `apply_async` callback overwrote the next holder's record.

Cause: Only the submitted function kept the block's leases.

Fix: Callbacks keep the leases of the block that adds them.

Cost: `Future.add_done_callback` is wrapped too.

Test: `test_a_lost_lease_fences_what_follows_from_its_work` in `tests/leases/test_handed_on_work.py`.
