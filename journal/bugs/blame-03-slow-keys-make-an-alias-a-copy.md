# blame-03: a slow look-up of keys makes a second name for the server look like a copy

State: fixed

Found by: the test of `bench shell`, which failed once on a host with a load of about 100.

Showed: The first `put` through an unlisted name of the server exited with 12, as at a copy. Nothing was written.

Cause: The test of an alias gives the listed endpoint a third of the timeout. Its client looks up its keys afresh, and that time counted, so the endpoint was taken for silent without being asked.
A login that takes that long shows it every time. That this also made the first failure is inferred: it had a role, whose look-up starts botocore.

Fix: The test goes on while the keys are awaited. A look-up has its own limit of 60 s, and the call its timeout.

Test: `test_a_slow_look_up_of_keys_does_not_make_an_alias_a_copy` in `tests/cli/test_cli_copies.py`.
