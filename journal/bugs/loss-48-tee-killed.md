# loss-48: a job that logs through `tee` lacks the end of its output

State: fixed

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

Second fix: The keeper reports that it has killed such a process, and the output ends with a mark. It cannot wait for
ever, since a daemon that reads a pipe looks just like a filter, and so a daemon gets the mark too. The test is
`test_the_loss_of_what_a_slow_filter_still_holds_is_marked`, in the same file.
