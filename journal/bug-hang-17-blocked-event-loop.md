# hang-17: blocked event loop

State: fixed

Found by: the `suspects` tester, a model.

Showed: An async job that blocks its event loop never times out.

Cause: The timeout runs on that loop, while another thread goes on renewing the lease.

Fix: The runner tells its [stand-in](bug-job-10-call-keeps-the-gil.md) each callable's timeout. Once the loop has been
blocked and the job overdue for a TTL, the stand-in ends the attempt as a timeout, and holds the lock that keeps a retry
from starting beside its code.

Cost: Blocked code is treated as a thread is: with a retry left, or a turn under a limit, the job stays `running` until
the code ends. Letting the lease lapse instead would have started it again beside itself.

Test: `test_a_job_that_blocks_its_runner_times_out_and_its_retry_waits_for_it` in
`tests/cli/test_cli_blocked_runners.py`.
