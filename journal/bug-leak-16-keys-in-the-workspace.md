# leak-16: keys in the workspace

State: open

Found by: the `connector` tester, a model.

Showed: For a user with no home folder, a role's keys are written under `~/` inside the current folder.

Cause: `bucket/ask_botocore.py` uses the path of the keys' cache even if `~` could not be expanded.

No fix has been made. Meanwhile: Set `HOME`.

Test: `test_a_user_with_no_home_has_no_keys_written_into_the_workspace`, in `tests/known_issues/`, expected to fail.
