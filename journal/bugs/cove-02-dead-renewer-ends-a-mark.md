# cove-02: a retry starts beside timed-out code once the renewer dies

State: fixed

Found by: the tester `cove`, a model.

Showed: The stand-in had timed out a job that blocked its loop. The renewer was killed, and the retry and the next job
under `limit = 1` ran beside that code.

Cause: The stand-in took the end of its input, a pipe from the renewer, for the end of the job's code.

Fix: It watches the runner itself: its process, and the alarm that it keeps posted while the code runs.

Test: `test_a_job_that_was_timed_out_from_outside_keeps_its_turn_though_the_renewer_dies` in
`tests/cli/test_cli_blocked_runners.py`.
