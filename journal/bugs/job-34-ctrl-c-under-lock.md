# job-34: Ctrl-C under `lock` lets the calling script go on

State: fixed

Found by: the tester `field`, a model.

Showed: After Ctrl-C during one site's deploy, a script deployed the next. A command whose output was redirected never
got the signal.

Cause: A command that has the terminal gets Ctrl-C alone, and one that lacks it got nothing. `lock` then exited 130,
where a shell expects it to die of the signal.

Fix: In the foreground of a terminal, `lock` passes a first SIGINT on. If the command died of one that `lock` never got,
`lock` sends it to its own process group. After releasing the lease it dies of SIGINT in place of exiting 130. Away from
a terminal nothing changes.

Cost: At a terminal, a first SIGINT no longer lets the command finish. A command that handles Ctrl-C itself and exits
leaves the script to go by its status.

Test: `test_ctrl_c_ends_the_command_and_the_script_that_called_lock` in `tests/supervisor/test_lock_command.py`.
