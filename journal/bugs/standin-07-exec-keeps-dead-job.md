# standin-07: a stand-in keeps the job of a runner that has called `exec`

State: fixed

Found by: a tester, a model.

Showed: A runner restarted itself with `os.execv` while its job used a process pool. The job stayed `running`.

Cause: The process kept its id, and its forks kept the socket open, so it seemed to be keeping its GIL. It came with the
fix to job-10.

Fix: A fork closes the socket. One that a C library makes, and that never calls `exec`, still does not.

Cost: None.

Test: `test_a_runner_that_calls_exec_loses_its_job_though_its_fork_lives` in `tests/cli/test_cli_blocked_runners.py`.
