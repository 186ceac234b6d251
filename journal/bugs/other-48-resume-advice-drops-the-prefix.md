# other-48: the advised command to resume a watch drops its prefix and options

State: fixed

Found by: a tester, a model.

Showed: `watch issues/ --json` advised `bucketlog watch --after 1`.

Cause: The advice was built from the commit alone.

Fix: It names only the option to give to the same command.

Test: `test_watch_advises_no_command_that_lacks_its_prefix` in `tests/cli/test_cli_services.py`.
