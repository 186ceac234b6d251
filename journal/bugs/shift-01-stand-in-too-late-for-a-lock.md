# shift-01: the stand-in is too late for a job's lock

State: fixed

Found by: a tester, a model.

Showed: A job held a lock while it made calls that each kept the GIL. Another process got the lock during the block, and the job
failed with `LeaseLost`.

Cause: The stand-in went by the renewals of the jobs' own leases. A lock may have a shorter TTL, or an older renewal.

Fix: The [renewer](../renewer.md) renews each lock that a job takes, at that lock's own pace.

Test: `test_a_call_that_keeps_the_gil_costs_a_job_no_lock_with_a_shorter_ttl`, in `tests/cli/test_cli_renewer.py`.
