# standin-06: a helper module's set-up makes a missing library fail the job

State: fixed

Found by: a tester, a model.

Showed: A runner that lacked a job's library failed the job, since a module imported earlier called `logger.setLevel`.

Cause: A fix to job-11 guessed from the source whether a module had begun its work.

Fix: That fix is undone.

Cost: Part of job-11 is open again.

Test: `test_a_module_that_lacks_a_library_is_left_to_others` in `tests/cli/test_cli_verdicts.py`.
