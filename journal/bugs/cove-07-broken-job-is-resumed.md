# cove-07: a runner takes back a job's lease that has just been broken

State: fixed

Found by: the tester `cove`, a model. It was in no release.

Showed: A callable with `limit=1` hung in its thread. After `job cancel` and `leases --break --kind job`, the log showed
`resume job`, and the next job never started.

Cause: A runner regains a cancelled job while its code runs on, and did not look at whether the grant was broken.

Fix: It never replaces a broken grant, and takes no `code of job` lock in its place.

Test: `test_a_runner_does_not_take_back_a_broken_job_whose_thread_hangs` in `tests/leases/test_breaking_any_lease.py`.
