# leak-15: a secret in a job's arguments or output cannot be erased

State: fixed

Found by: the `earlier` tester, a model.

Showed: It stayed in the bucket and in every new checkout.

Cause: No command removed a job or its output.

Fix: `job delete` does, and `snapshot` and `gc` then erase it as they do a record. See
[secrets](../secrets.md#erasing-a-job).

Cost: A new command.

Test: `test_delete_snapshot_and_gc_leave_a_secret_in_no_object_and_no_checkout` in `tests/cli/test_cli_secrets.py`.
