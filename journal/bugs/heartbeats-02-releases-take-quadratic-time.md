# heartbeats-02: releasing thousands of leases together takes quadratic time

State: fixed

Found by: a tester, a model, reading the code. It was never released.

Showed: Seconds of CPU for a process to leave 10,000 blocks together, in one run each:

| | 0.2 | One heartbeat | Fixed |
|---|---|---|---|
| Renewing for itself | 14 | 22 | 12 |
| With a renewer | | 40 | 13 |

Cause: Each lease that ended searched its heartbeat's others for one that was still kept, and posted every exclusion to the renewer.

Fix: A heartbeat lists the leases that it keeps, and posts once for all that end in one turn of the event loop.

Test: `test_leases_that_end_together_are_posted_to_the_renewer_together`, in `tests/leases/test_shared_heartbeats.py`.
