# standin-05: a runner that hangs with the GIL keeps its other jobs

State: fixed

Found by: a tester, a model.

Showed: A callable hung with the GIL. Its runner's other job, a frozen command, stayed `running` beside an idle runner.

Cause: The stand-in kept every job of the runner, without limit. It came with the fix to job-10.

Fix: After ten TTLs it keeps only a runner's sole callable.

Cost: Part of job-10 is open again.

Test: `test_the_other_jobs_of_a_runner_that_hangs_with_the_gil_are_taken_over` in
`tests/cli/test_cli_blocked_runners.py`.
