# loch-04: jobs are dated up to 2 s early, so `--since` misses them

State: fixed

Found by: a tester, a model.

Showed: With every clock right, `job list --since T` and `job cancel --since T` missed a job submitted just after T, 9
times in 10. `job list -n 1` often gave an older job. `schedule resume` kept a slot that had just passed.

Cause: They were dated by `Timekeeper.present`, a lower bound that is meant for delays. Starts and cancels had the
bucket's rounded date. Listings took all of these for exact.

Fix: They are dated as commits are: by the machine's clock, held to within a second of the bucket's date. A delay still
counts from the lower bound, which is now stored as `delayed_at`. Widening `--since` was not tried, since it would cancel
older jobs.

Cost: A delayed job's record has about 28 more bytes. A machine whose clock is off dates its jobs up to a second from
the bucket's date, as it does its commits. Jobs that 0.3.0 submits are still dated early.

Test: `tests/jobs/test_job_dates.py`.
