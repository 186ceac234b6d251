# hang-10: when listings take 6 s, a dead runner's job never restarts

State: fixed

Found by: the `earlier` tester, a model.

Showed: It had not after 400 s, and nothing was logged.

Cause: The listing of `leases/` had a fixed timeout of 5 s.

Fix: A slow request is left open beside its retries, and the next timeout follows the last answer's time. See
[slow is not dead](../false-reads.md#slow-is-not-dead).

Cost: None known.

Test: `test_a_slow_listing_only_delays_a_takeover` and `test_a_sweeper_that_cannot_list_warns_once` in
`tests/jobs/test_job_slow_listings.py`.
