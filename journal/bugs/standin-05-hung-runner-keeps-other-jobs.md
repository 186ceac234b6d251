# standin-05: a runner that hangs with the GIL keeps its other jobs

State: fixed

Found by: a tester, a model.

Showed: A callable hung with the GIL. Its runner's other job, a frozen command, stayed `running` beside an idle runner.

Cause: The stand-in kept every job of the runner, without limit. It came with the fix to job-10.

Fix: After ten TTLs it keeps only a runner's sole callable.

Cost: Part of job-10 is open again.

Later: The [renewer](../renewer.md) overturns this fix, which started jobs twice. The bug came back as [job-51](job-51-hung-runner-keeps-its-other-jobs.md).

Test: `test_a_timeout_ends_a_callable_whose_runner_hangs_with_the_gil_and_no_job_beside_it`, in
`tests/cli/test_cli_blocked_runners.py`.
