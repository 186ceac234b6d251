# stalls-07: a function job finds bucketlog's arguments in `sys.argv`

State: fixed

Found by: a tester, a model.

Showed: It held the function's name and a path, which a job that parses its arguments takes for its own.

Cause: `jobs/runner/function_child.py` leaves its arguments there.

Fix: They are removed before the job's module is loaded.

Test: `test_a_function_has_no_arguments_in_argv` in `tests/cli/test_cli_verdicts.py`.
