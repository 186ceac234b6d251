# clients-10: a host serves a command whose keys have an unreadable expiry

State: fixed

Found by: a tester, a model.

Showed: A `credential_process` printed the host's keys with `"Expiration": "soon"`. Handed off, `put` was saved. By itself it exited 7.

Cause: The host did not read that field.

Fix: Both read the output with one function.

Test: `test_a_host_serves_only_a_caller_whose_program_gave_the_same_keys` in `tests/cli/test_cli_identity.py`.
