# job-32: a closed terminal counts as two signals, and running work is killed

State: fixed

Found by: the tester `field`, a model.

Showed: Closing a terminal killed the job of `work`, or the command of `lock`, in 6 of 6 tries.

Cause: The shell and the kernel each send SIGHUP.

Fix: SIGHUP can be the first signal, and never the second.

Cost: To stop the work at once, the second signal must be SIGINT or SIGTERM.

Test: `test_a_second_hangup_stops_no_job` in `tests/cli/test_cli_verdicts.py`;
`test_a_second_hangup_does_not_stop_the_command` in `tests/supervisor/test_lock_command.py`.
