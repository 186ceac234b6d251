# tide-11: `break_lease(generation=...)` misses a lock that a job has regained

State: fixed

Found by: a tester, a model.

Showed: After an outage the holder had generation 6 and `leases` showed 8. `break_lease("deploy", generation=6)` gave
`None`.

Cause: A regained lock is a new grant, which did not record the generation that its holder goes by.

Fix: The grant has a `first_generation`. `leases`, `LeaseHeld` and `break_lease` use it, and a break follows a holder
that regains the lock meanwhile.
A job's own lease has it too.

Cost: One more field in a regained grant. Release 0.3.0 ignores it.

Test: `test_a_regained_lock_is_shown_and_broken_by_the_generation_that_its_holder_has` in
`tests/leases/test_breaking_any_lease.py`.
