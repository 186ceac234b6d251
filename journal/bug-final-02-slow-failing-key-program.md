# final-02: a key program that fails slowly costs the whole timeout

State: open

Found by: the tester of the last fixes, a model.

Showed: A `credential_process` that takes over half a second to fail is reported only at the timeout.

Cause: By reading: the second try in `bucket/credentials.py` outlasts the first request's wait, and that failure keeps
the denials from counting as lasting. It came with the fix of local-06.

No fix has been made. Meanwhile: Check with `aws sts get-caller-identity`.

Test: `test_a_slow_credential_process_that_fails_is_reported_before_the_timeout`, in `tests/known_issues/`, expected to
fail.
