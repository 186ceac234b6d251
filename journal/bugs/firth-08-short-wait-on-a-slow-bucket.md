# firth-08: `lock -w 1` on a free lease exits 7 if the bucket is slow

State: fixed

Found by: a tester, a model.

Showed: With 2 s for each request it failed after 7 s, while `lock -n` got the lease.

Cause: The fix of stalls-01 took requests that timed out for an outage.

Fix: Only failures that come quickly end a wait.

Cost: stalls-01 is open for a silent bucket.

Test: `test_a_short_wait_gets_a_free_lease_from_a_slow_bucket` in `tests/api/test_time_limits.py`.
