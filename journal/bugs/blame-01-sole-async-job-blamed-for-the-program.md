# blame-01: a runner's only async job is timed out when the program blocks the loop

State: fixed

Found by: a test that failed once, on a host with a load of over 100.

Showed: A task of the program blocked the loop for 16 s, at a TTL of 4 s. An async job that was only waiting ran past its timeout of 12 s, and was timed out. A block of 25 s did it every time.

Cause: The stand-in blamed a runner's only callable for any blocked loop, one TTL after its timeout. The test's block ended at just that moment.

Fix: An async job is not blamed while the loop runs another's task. A thread still is, since it runs on meanwhile, and so is the only job when a bare callback blocks the loop.

Cost: A sole async job that hangs the loop through a task that the program made is never timed out, as in [job-51](job-51-hung-runner-keeps-its-other-jobs.md).

Test: `test_a_sole_async_job_is_not_timed_out_for_a_task_of_the_program_that_blocks_the_loop` in `tests/cli/test_cli_neighbours_timeouts.py`.
