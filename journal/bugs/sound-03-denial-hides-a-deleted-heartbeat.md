# sound-03: where a missing key gives 403, a blocked job's write hangs after a takeover

State: fixed

Found by: the tester `sound`, a model.

Showed: With the test store's `denied_if_missing`, the write was not refused in 70 s. Whether Amazon S3 answers a
conditional PUT in that way was not checked.

Cause: The fix of [ci-14](ci-14-blocked-write-was-not-refused.md) made a deleted heartbeat anew only after a 404.

Fix: After a denial, a listing says whether it is missing. On real processes the write is now refused after 6 s.

Rejected: Taking every denial for a missing key. After a time of real denials, a holder would have forgotten its ETag,
and would need one more try and pause.

Cost: One listing for each denied renewal of a lapsed lease.

Test: `test_it_is_refused_though_the_takeover_has_deleted_the_heartbeat_that_it_renewed` in
`tests/cli/test_cli_blocked_through_outages.py`.
