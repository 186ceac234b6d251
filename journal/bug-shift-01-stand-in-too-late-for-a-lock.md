# shift-01: the stand-in is too late for a job's lock

State: partly fixed

Found by: a tester, a model.

Showed: A job held a lock while it made calls that each kept the GIL. Another process got the lock during the block, and the job
failed with `LeaseLost`.

Cause: The stand-in goes by the renewals of the jobs' own leases. A lock may have a shorter TTL, or an older renewal. The fix to
wraps-01, which was in no release, made it wait from half of the job's TTL until nearly its end.

Fix: It does not wait if a job holds a lock, and so starts when 0.2.2 does.

Cost: wraps-01 is back for a runner while one of its jobs holds a lock.

Still open: The stand-in starts only once a job's renewal is half a TTL old, so a lock with a shorter TTL can expire first. It
is a race. In three runs of the tester's nine jobs, 0.2.2 lost 6 of 27 locks and this fix 4, all with a TTL of 10 or 12 s under
the job's 30 s. No fix was tried: the runner would have to report each lock's renewals, and the stand-in keep a pace for each.

Test: `test_a_stand_in_keeps_a_jobs_lock_that_would_expire_before_the_job`, in `tests/cli/test_cli_blocked_runners.py`. For the
rest, `test_a_call_that_keeps_the_gil_costs_a_job_no_lock_with_a_shorter_ttl`, expected to fail.
