# hang-17: blocked event loop

State: fixed

Found by: the `suspects` tester, a model.

Showed: An async job that blocks its event loop never times out.

Cause: The timeout runs on that loop, while another thread goes on renewing the lease.

Fix: The runner tells its [stand-in](job-10-call-keeps-the-gil.md) the timeout of its sole callable, or else of the one
whose task the loop is running, by that task's context. Once the loop has been blocked and the job overdue for a TTL, the
stand-in ends the attempt as a timeout, and holds the lock that keeps a retry from starting beside its code.

Failed attempt: Timing out each callable that was overdue failed jobs that were only held up by their neighbour
(standin-04). Those wait until the loop runs again.

Cost: Blocked code is treated as a thread is: with a retry left, or a turn under a limit, the job stays `running` until
the code ends. Letting the lease lapse instead would have started it again beside itself.

Test: `test_a_job_that_blocks_its_runner_times_out_and_its_retry_waits_for_it` and
`test_of_several_jobs_only_the_one_that_blocks_the_loop_is_timed_out`, in `tests/cli/test_cli_blocked_runners.py`.
