# wrong-43: a job that blocks its loop saves its result past its timeout

State: fixed

Found by: a tester, a model.

Showed: An async job with `timeout=1, retries=1` blocked its loop for 15 s, and then saved a write and its result.

Cause: The renewer's program left the attempt open if ending it would let a retry or the next job under a limit start.
And a job that returned before the renewer acted was `done`, since it ended ahead of the runner's timer.

Fix: The program always ends the attempt, and its mark [holds back whatever must wait](../code-that-may-run.md). The
runner also times each step of an async job. If the timeout passed during one, the job is timed out and fenced as that
step ends.

Cost: Two readings of the clock for each step. A write that the job makes in the midst of the blocking step, through the
blocking API or a child, is still refused only once the renewer has acted, a TTL past the timeout, as the manual says.

Test: `test_a_job_that_blocks_its_runner_saves_nothing_though_it_has_a_retry` and the next, in
`tests/cli/test_cli_blocked_runners.py`, and `tests/jobs/test_overrunning_callables.py`.
