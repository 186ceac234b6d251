# other-23: expired keys reported late

State: open

Found by: the `connector` tester, a model.

Showed: Expired keys in a file, or a failing `credential_process`, are reported only at the timeout.

Cause: `bucket/s3.py` and `bucket/credentials.py` treat both as failures that may pass, even if the keys have never
worked.

No fix has been made. Meanwhile: Check with `aws sts get-caller-identity`.

Test: `test_expired_keys_are_reported_before_the_timeout`, in `tests/known_issues/`, expected to fail.
