# ledger-01: a caller that begins after an outage takes a job's lock

State: fixed

Found by: a tester, a model.

Showed: After an outage of 45 s, a `lock -n` took the locks of 3 to 5 of 10 frozen jobs, which then failed.

Cause: A waiter spared a job's lock only if it had felt the outage. A new process had not, but had its checkout's
sighting from before.

Fix: A waiter spares a job's lock for its first 11 s, and so does a new runner. A waiter also spares it if its own read
of the heartbeat was held up.

Cost: If no runner is there to end it first, a dead job's lock is taken no sooner than 11 s after the call.

Test: `test_a_caller_that_begins_after_an_outage_leaves_a_block_its_lease` in `tests/jobs/test_job_own_leases.py`.
