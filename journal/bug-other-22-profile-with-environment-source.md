# other-22: profile with environment source

State: open

Found by: the `connector` tester, a model.

Showed: `--profile` fails for a profile with `credential_source = Environment`.

Cause: `bucket/s3.py` removes the keys' variables so that they do not beat the profile.

No fix has been made. Meanwhile: Use `source_profile`.

Test: `test_a_named_profile_may_take_its_source_keys_from_variables`, in `tests/known_issues/`, expected to fail.
