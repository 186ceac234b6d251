# dune-06: a signal to a hung runner's whole service fails its command

State: fixed

Found by: the tester `dune`, a model.

Showed: The stand-in saved the command's status of 143 as a failure.

Cause: Unlike a runner, it did not look at the bystander.

Fix: It does, and the attempt is `stopped`.

Test: `test_a_signal_to_a_hung_runners_whole_service_fails_no_command` in `tests/cli/test_cli_blocked_runners.py`.
