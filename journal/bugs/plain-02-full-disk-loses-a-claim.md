# plain-02: a disk that is briefly full loses jobs that never started

State: fixed

Found by: a tester, a model.

Showed: A runner's disk was full for 2 s while it was claiming. With `attempts = 1`, 4 to 8 jobs ended `lost` unrun.

Cause: The claim landed, but the runner could not apply the log, so its outcome was unknown. Asking for the outcome raised
`DiskError`, which replaced the doubt. The claim was forgotten, and expired.

Fix: A grant or release whose outcome is unknown stays so after `DiskError` or `Corrupt`. Its heartbeat goes on, and the
question is asked again.

Cost: If the disk stays full, a `lock` whose grant is in doubt gives up only after twice its timeout, with an unknown outcome.

Test: `test_a_claim_that_lands_while_its_runners_disk_is_full_costs_no_attempt` in `tests/jobs/test_job_failures.py`.
