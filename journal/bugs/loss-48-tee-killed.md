# loss-48: a job that logs through `tee` lacks the end of its output

State: partly fixed

Found by: the tester `field`, a model.

Showed: With `exec > >(tee log)`, 6 of 60 jobs had lost lines.

Cause: The keeper killed what was left as soon as the shell exited.

Fix: It first waits up to 5 s while any process that is left is busy or reads from a pipe. The lease's deadline holds
meanwhile. Without /proc, as on macOS, only a busy one is waited for.

The first fix counted the 5 s from the exit. With runners paused for 6 s at a time, 14 of 500 jobs still lost lines, since
`tee` was blocked on the runner's pipe. They now count from when the runner hears of the exit. A filter is still killed
if the job's lease ends first.

Cost: A command that leaves such a process behind ends up to 5 s later.

Test: `test_a_filter_passes_on_what_the_job_printed` and `test_a_filter_outlasts_a_pause_of_the_runner` in
`tests/cli/test_cli_verdicts.py`.

Still open: A filter is killed after those 5 s, or when the job's lease ends. What it held is lost with no mark. The
test shows the first. Nothing more was tried. The keeper could report the kill, so that the output is marked as cut. The
test of this is in `tests/known_issues/test_open_job_output.py`.
