# cove-01: a break by generation cannot be finished

State: fixed

Found by: the tester `cove`, a model. 0.3.0 has it too.

Showed: `break_lease(name, generation=G)` raised `Unfinished`. Called again it gave `None`, and the hung holder kept the
lease. A cancelled job could not be broken by its attempt's generation either.

Cause: A break and a cancellation both rewrite the grant, which gives it a new generation.

Fix: They store the holder's in `first_generation`, and a break accepts that too.

Cost: About 25 bytes in such a grant. `leases` now shows a cancelled job by its attempt's generation.

Test: The last two in `tests/leases/test_breaking_any_lease.py`.
