# other-21: a `credential_process` inherits our `PYTHONPATH`, and cannot prompt

State: fixed

Found by: the `connector` and `earlier` testers, all models. A later check by another model found that 0.2.0 had fixed
only a part.

Showed: A helper that worked under the AWS CLI imported our libraries in place of its own, or could not read its code.

Cause: It was a child of the process that asks botocore, which has our path and had no terminal.

Fix: It gets the terminal, and the user's variables. At first only a plain profile's program did, which is run directly.
One behind a role, or beside other settings, still had our path. The process that asks botocore now puts the user's
back.

Cost: None known.

Test: `test_a_credential_process_gets_the_users_python_path` and
`test_a_credential_process_may_ask_at_the_terminal_but_eats_no_piped_input` in `tests/bucket/test_s3_credentials.py`.
