# ci-14: a blocked job's write hangs after a takeover

State: fixed

Found by: CI at 975fe93, with a load of about 90.

Showed: `test_its_blocking_write_is_refused_if_the_job_has_ended_meanwhile[takeover-call-S3]` saw no `LeaseLost` for 120
s after the outage.

Repeated: With ten copies of the test on two cores, 8 of 28 runs failed. In each the runner was alive, and nothing was
saved.

Cause: A write under a lapsed lease waits until the heartbeat is renewed or found revoked. The takeover had already
deleted it, so on S3 every renewal that named its ETag got a 404, and the write waited for ever. The test met this only
if a renewal came before the outage, and the deletion before its end.

Fix: Once its lease has lapsed, a heartbeat that is missing is made anew, as MinIO does anyway. That moves no deadline.
The write is then sent, and the log refuses it.

Test: `test_it_is_refused_though_the_takeover_has_deleted_the_heartbeat_that_it_renewed` in
`tests/cli/test_cli_blocked_through_outages.py`. With ten copies on three cores, it and the first test each passed 20
runs of 20.
