# gap-01: an async job behind a plain function is timed out when the program blocks the loop

State: fixed

Found by: a tester, a model, who tried the fix of [blame-01](blame-01-sole-async-job-blamed-for-the-program.md) on nine kinds of job and block.

Showed: The job was `lambda job: handle(job)`, with an async `handle` that was only waiting. A task of the program blocked the loop for 30 s, and the job failed by its timeout of 8 s.

Cause: Such a function is called in a thread, and its coroutine then runs in the loop. The job counted as a thread until it ended.

Fix: It counts as one only while the thread runs.

Test: `test_a_sole_async_job_is_not_timed_out_for_a_task_of_the_program_that_blocks_the_loop` in `tests/cli/test_cli_neighbours_timeouts.py`.
