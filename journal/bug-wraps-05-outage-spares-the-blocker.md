# wraps-05: after an outage, an async job that blocks its loop is not timed out, and its runner's jobs start again

State: partly fixed

Found by: a tester, a model.

Showed: At a TTL of 3 s, an async job with `timeout = 8` slept for 70 s beside another callable, and the server was paused for
4 s. It was never timed out, and both jobs started on a second runner beside their first runs.

Cause: Only the loop regains lapsed leases, so the [stand-in](bug-job-10-call-keeps-the-gil.md) saw a starved runner for as long
as the loop was blocked. It took that for a kept GIL, for which it blames only a sole callable.

Fix: Only for a sole callable. Punctual ticks from the runner's thread show that the GIL is free. After a TTL of those with none
from the loop, the stand-in times it out without waiting for ten TTLs, as 0.2.2 does. The outage does not count towards the
timeout.

Still open: The tester's case. Beside another callable the blocker is not timed out, and if the loop stays blocked for over ten
TTLs, all the jobs start again. And a blocking write from an async job never returns once the job's lease has lapsed, since it
waits for a new one, which only the loop that it blocks can take. No fix for that wait was tried.

Failed attempts:

- Keeping every job while the loop is blocked and the GIL is free. The tester's case then started nothing twice. But with that
  blocking write, the job beside it stayed `running` on the hung runner, where it had been taken over and finished. A blocking
  call of a command that writes would wait in the same way, so refusing the write would not be enough.
- Blaming the job whose task the loop is running, if it has a `timeout`: keeping it beyond ten TTLs, and timing it out. That
  caused [relief-01](bug-relief-01-blocked-job-never-ends.md) and [relief-02](bug-relief-02-lock-outlasts-its-job.md), and was
  undone.

Test: `test_a_sole_job_that_blocks_the_loop_is_timed_out_though_an_outage_has_cost_its_lease`, in
`tests/cli/test_cli_blocked_runners.py`. For the rest, `tests/known_issues/test_open_blocked_loops.py`, expected to fail.
