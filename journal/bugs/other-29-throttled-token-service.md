# other-29: a throttled token service is taken for a denial

State: fixed

**Found by** a tester, a model, with a mock of STS.

**Showed.** A command with a timeout of 60 s exited 7 early, while STS answered HTTP 400 `Throttling`. SSO's 429 did the same.

**Cause.** Only a status of 500 or more counted as passing.

**Fix.** So do 408, 429, STS's codes for throttling, and `IDPCommunicationError`. Once a process's keys have worked, no failure
of their source is a denial, since a new login may mend it.

**Tests.** `test_a_busy_token_service_is_no_denial` and `test_a_login_that_has_ended_is_waited_out`.

Fix: botocore reports any failed refresh of an SSO token as an expired login. Its events give the refresh's own failure,
which now decides.

Test: `test_a_failed_refresh_of_a_login_is_a_denial_only_if_it_was_refused`.
