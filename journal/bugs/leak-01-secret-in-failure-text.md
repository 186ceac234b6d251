# leak-01: a runner's secret reaches the log in a failure's text

State: fixed

Found by: the `earlier` tester, a model.

Showed: Another checkout read the token in a result's `fail` text, and in the error for a malformed result.

Cause: Only shared output was masked.

Fix: Errors are masked too, and the parser no longer quotes a result. See [secrets](../secrets.md#where-to-mask).

Cost: None known.

Test: `test_a_result_takes_no_secret_into_the_log` and `test_a_callables_exception_and_result_are_masked` in
`tests/cli/test_cli_secrets.py`.
