# lead-16: a transaction can take about twice its timeout

State: fixed

Found by: a tester, a model.

Showed: Under faults, a far checkout's `transact` took up to 1.9 times its timeout.

Cause: The read and the commit each get a whole timeout, which is what the test shows. The first sightings were not
traced. A transaction that waits in line also starts its timeout again each time that the line moves.

Fix: A transaction's reads and commits share one timeout, in `checkout/limits.py`. Only steps in which a request fails
use it up, so contention alone cuts no commit short. A last step gets at least 3 s and twelve trips, or it could only
end unknown. A line of the checkout's own transactions still starts the timeout again as it moves, as the manual says.

Cost: None known.

Test: `tests/api/test_time_limits.py`.
