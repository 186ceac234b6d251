# other-17: no snapshot from short commands

State: fixed

Found by: the `suspects` tester, a model.

Showed: A store that only short commands use got no snapshot on a slow link, and no layer after a large write.

Cause: A command gives upkeep 5 s, and the next one started the upload afresh. And attachments did not count towards an overdue layer.

Fix: The command [leaves a process to finish](../upkeep-after-a-command.md). A large write makes a layer overdue after ten minutes.

Cost: Such a command says which process it has left running.

Test: `tests/cli/test_cli_background_upkeep.py`, `tests/maintenance/test_overdue_upkeep.py` and
`test_a_later_short_command_makes_the_layer_of_a_large_write`. The old test ran in the simulation, where no command can start a process.
