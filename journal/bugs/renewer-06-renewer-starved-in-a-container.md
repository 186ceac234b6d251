# renewer-06: in a control group, a runner's jobs starve its renewer

State: fixed

Found by: CI, in the test of [ledger-04](ledger-04-saturated-host-restarts-jobs.md).

Showed: With 64 computing jobs on one core and a TTL of 3 s, most leases lapsed and were granted again, up to four times. No job started twice.

Cause: The renewer got a fifth of the CPU that it needed.

Fix: A runner [takes only the jobs that it has the CPU to keep](../admission.md).

Test: `test_jobs_that_compute_are_taken_a_safe_number_at_a_time` in `tests/jobs/test_job_admission.py`, and ledger-04's.
