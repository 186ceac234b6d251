# other-29: a throttled token service is taken for a denial

State: partly fixed

**Found by** a tester, a model, with a mock of STS.

**Showed.** A command with a timeout of 60 s exited 7 early, while STS answered HTTP 400 `Throttling`. SSO's 429 did the same.

**Cause.** Only a status of 500 or more counted as passing.

**Fix.** So do 408, 429, STS's codes for throttling, and `IDPCommunicationError`. Once a process's keys have worked, no failure
of their source is a denial, since a new login may mend it.

**Left.** botocore reports a throttled refresh of an SSO token as an expired login, so a new command then exits at once.

**Tests.** `test_a_busy_token_service_is_no_denial` and `test_a_login_that_has_ended_is_waited_out`.

Still open: That throttled refresh counts as a denial. Noting the status of the refresh's own reply, through botocore's
events, was not tried. The test of this is in `tests/known_issues/test_open_raw_errors.py`.
