# hang-17: blocked event loop

State: open

Found by: the `suspects` tester, a model.

Showed: An async job that blocks its event loop never times out.

Cause: The timeout runs on that loop, while another thread goes on renewing the lease.

No fix has been made. Meanwhile: Run blocking code as a command or a plain function.

Test: `test_an_async_job_that_blocks_its_loop_times_out`, in `tests/known_issues/`, expected to fail.
