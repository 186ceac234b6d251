# wraps-05: after an outage, an async job that blocks its loop is not timed out, and its runner's jobs start again

State: fixed

Found by: a tester, a model.

Showed: At a TTL of 3 s, an async job with `timeout = 8` slept for 70 s beside another callable, and the server was paused for
4 s. It was never timed out, and both jobs started on a second runner beside their first runs.

Cause: Only the loop regains lapsed leases, so the [stand-in](job-10-call-keeps-the-gil.md) saw a starved runner for as long
as the loop was blocked. It took that for a kept GIL, for which it blames only a sole callable.

A blocking write from an async job also never returned once the job's lease had lapsed. It waited for a new one, which only
the loop that it blocked could take.

Fix: The runner's renewer keeps every heartbeat for as long as the loop is blocked, and times out the blocker. The job's
[writes go on under those renewals](../writes-after-a-lapse.md).

Failed attempts:

- Keeping every job while the loop is blocked and the GIL is free. The tester's case then started nothing twice. But with that
  blocking write, the job beside it stayed `running` on the hung runner, where it had been taken over and finished. A blocking
  call of a command that writes would wait in the same way, so refusing the write would not be enough.
- Blaming the job whose task the loop is running, if it has a `timeout`: keeping it beyond ten TTLs, and timing it out. That
  caused [relief-01](relief-01-blocked-job-never-ends.md) and [relief-02](relief-02-lock-outlasts-its-job.md), and was
  undone.

Test: `tests/cli/test_cli_blocked_through_outages.py`.
