# relief-02: the stand-in lets a job go but keeps its lock

State: fixed

Found by: a tester, a model.

Showed: One async job held a lock while another, with a `timeout`, blocked the loop. After an outage and ten TTLs the first
started again elsewhere, and failed with `LeaseHeld` on the lock of its own lost attempt.

Cause: The stand-in keeps all the locks of its runner's jobs while it keeps any job. A fix to
[wraps-05](wraps-05-outage-spares-the-blocker.md), which was in no release, made it keep one of several callables.

Fix: That is undone, as for [relief-01](relief-01-blocked-job-never-ends.md).

Cost: wraps-05 is as in 0.2.2.

Later: The [write goes on](../writes-after-a-lapse.md), so neither job is let go, and both finish where they are.

Test: `test_an_async_jobs_blocking_writes_go_on_after_an_outage`, in `tests/cli/test_cli_blocked_through_outages.py`.
