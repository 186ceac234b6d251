# loss-48: a job that logs through `tee` lacks the end of its output

State: fixed

Found by: the tester `field`, a model.

Showed: With `exec > >(tee log)`, 6 of 60 jobs had lost lines.

Cause: The keeper killed what was left as soon as the shell exited.

Fix: It first waits up to 5 s while any process that is left is busy or reads from a pipe. The lease's deadline holds
meanwhile. Without /proc, as on macOS, only a busy one is waited for.

Cost: A command that leaves such a process behind ends up to 5 s later.

Test: `test_a_filter_passes_on_what_the_job_printed` in `tests/cli/test_cli_verdicts.py`.
