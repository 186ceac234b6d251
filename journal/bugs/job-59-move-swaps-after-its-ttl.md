# job-59: the closing swap of a `move` under a lease leaves after its TTL

State: fixed

Found by: a tester, a model.

Showed: With renewals failing and a slow TLS handshake, the swap left after the lease's TTL.

Cause: The fences were checked before `replace_head`, and not as the request left (wrong-29). So it was for `recover`.

Fix: `replace_head` takes the fences, and checks them as it sends.

Cost: A recovery that loses its lease between closing the old place and opening the new must be run again.

Test: `test_no_swap_of_head_leaves_after_its_lease_is_lost`, in `tests/copies/test_departures.py`.
