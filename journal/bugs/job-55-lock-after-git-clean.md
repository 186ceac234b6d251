# job-55: `lock` exits with 9 after its command has run

State: fixed

Found by: a tester, a model.

Showed: A deploy ran `git clean`, which removed the checkout, and exited with 0. `lock` gave the code that says that
nothing was started.

Cause: `HeldLease.finish` passed on every error of the release but `Unavailable` and `OutcomeUnknown`.

Fix: A release that fails only warns, whatever the error, unless the lease was lost. Nor does `abandon` replace the
error that its caller is reporting.

Cost: None. Such a lease expires by itself.

Test: `test_a_command_that_removes_the_checkout_is_not_reported_as_unstarted` and
`test_a_release_that_fails_for_any_reason_only_warns` in `tests/supervisor/test_lock_status.py`.
