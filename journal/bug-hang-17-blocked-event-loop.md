# hang-17: blocked event loop

State: partly fixed

Found by: the `suspects` tester, a model.

Showed: An async job that blocks its event loop never times out.

Cause: The timeout runs on that loop, while another thread goes on renewing the lease.

Fix: The runner tells its [stand-in](bug-job-10-call-keeps-the-gil.md) a sole callable's timeout. Once the loop has been
blocked and the job overdue for a TTL, the stand-in ends the attempt as a timeout, and holds the lock that keeps a retry
from starting beside its code.

Still open: While several callables run, none is timed out. Timing out each that was overdue was tried, and failed jobs
that were only held up by their neighbour (standin-04).

Cost: Blocked code is treated as a thread is: with a retry left, or a turn under a limit, the job stays `running` until
the code ends. Letting the lease lapse instead would have started it again beside itself.

Test: `test_a_job_that_blocks_its_runner_times_out_and_its_retry_waits_for_it` in
`tests/cli/test_cli_blocked_runners.py`. For the rest,
`test_an_async_job_that_blocks_its_loop_beside_another_callable_times_out`, in `tests/known_issues/`, expected to fail.
