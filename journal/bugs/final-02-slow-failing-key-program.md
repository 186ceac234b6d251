# final-02: a key program that fails slowly costs the whole timeout

State: fixed

Found by: the tester of the last fixes, a model.

Showed: A `credential_process` that took over half a second to fail was reported only at the timeout.

Cause: The second try in `bucket/credentials/keys.py` outlasted the first request's wait, and that failure kept the denials
from counting as lasting. It came with the fix of local-06.

Fix: A wait for keys counts neither for nor against the denials.

Cost: None known.

Test: `test_a_slow_credential_process_that_fails_is_reported_before_the_timeout`, in `tests/cli/test_cli_identity.py`.
