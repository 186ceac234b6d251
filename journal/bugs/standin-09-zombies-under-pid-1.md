# standin-09: as process 1, each `db.work` call leaves a zombie

State: fixed

Found by: a tester, a model.

Showed: A runner that was its container's first process had a zombie for each call that ran a callable.

Cause: The detached stand-in is given to process 1, and nothing waited for it. It came with the fix to job-10.

Fix: The thread that sends the ticks waits for it at the end.

Cost: There the stand-in is the runner's child, so a job must not wait for all of its process's children.

Later: The [renewer](../renewer.md) has replaced the stand-in.

Test: `test_a_runner_that_adopts_its_renewer_leaves_no_zombie`, in `tests/cli/test_cli_blocked_runners.py`.
