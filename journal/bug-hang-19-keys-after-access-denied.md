# hang-19: keys after access denied

State: open

Found by: the `connector` tester, a model.

Showed: A running process keeps keys that get `AccessDenied`, though the credentials file has new ones.

Cause: `bucket/s3.py` looks keys up again only for the codes that name a bad key.

No fix has been made. Meanwhile: Restart it.

Test: `test_an_open_database_picks_up_new_keys_when_the_old_are_denied`, in `tests/known_issues/`, expected to fail.
