# sweep-01: a sweeper that missed an outage ends a sound runner's job

State: fixed

Found by: the simulation's seed 150 with a mirror, at 58ec77d.

Showed: All writes failed for 6 s, at a TTL of 3 s. Another runner revoked a job's heartbeat 6 s later, while its holder was taking a new lease.
The holder resumed the job, but anyone could have started it again.

Cause: That runner had been too far back in line to sweep, and took a seat after the outage. It was not new, and its reads had not failed, so it gave no reprieve.

Fix: A sweeper that has stood aside begins as if an outage had just ended, as one does after a pause.

Cost: When every other sweeper has died, the one that steps in ends no job's lease for a TTL, but at least 15 s and at most 30 s.

Test: `test_a_sweeper_that_stood_aside_during_an_outage_waits_for_a_holder_and_not_for_ever`, in `tests/leases/test_outages.py`. Only its short TTL failed before the fix.
