# admin-11: an interrupted move to another server advises a command that moves nothing

State: fixed

Found by: a tester, a model.

Showed: After Ctrl-C, `move URL --endpoint NEW` advised `bucketlog move URL`. With the store's own URL, that exited 0 on
the old server.

Cause: The advice of `move` and `recover` left out `--endpoint`, `--profile` and `--to`.

Fix: The commands repeat them. The library's errors, which do not know how the server was named, say to add them.

Cost: None.

Test: `tests/cli/test_cli_advice.py`.
