# wake-03: a command that has ended in a hung runner starts again

State: fixed

Found by: the tester `wake`, a model.

Showed: A command exited with 0 while an async job blocked the loop for 14 TTLs. It ran a second time.

Cause: Since the fix of job-51, the renewer gives up every command after ten TTLs, even one that has ended. That fix
stays, since a job that hangs for ever past its timeout is worse. With `attempts = 1` it ran once.

Fix: A keeper leaves its command's exit beside the result, and both stay until the end is saved. If the renewer finds
one after those ten TTLs, its stand-in completes the attempt, by the same code as a runner does.

Rejected: Only keeping the lease. The job would be `running` for as long as the runner hangs.

Cost: One more file for each command. Its output is shared only once the runner wakes. If the runner's secrets have
changed since its renewer started, a failure's reason is left out. See also dune-03.

Test: `test_commands_that_have_ended_in_a_runner_that_hangs_are_saved_and_start_no_more` in
`tests/cli/test_cli_blocked_runners.py`.
