# job-11: a module that does its work on import runs again and again

State: partly fixed

Found by: the tester `field`, a model.

Showed: With `attempts = 1`, a script without a `__main__` guard sent its mail 4 times in 25 s, and the job stayed
pending.

Cause: Every failure to load counted as a runner that lacks the code, which uses no attempt.

Fix: The job has started once its module is imported. Only a `SyntaxError`, or an `ImportError` that passed through none
of the module's functions, leaves it to others. A module that does work at its top level and then fails at an `import`
there is still tried again, since that looks just like a missing library.

Cost: A module that raises on import, or lacks the function, now fails the job instead of leaving it to another runner.

Test: `test_a_module_that_acts_on_import_has_had_its_start` and the one after it, in `tests/cli/test_cli_verdicts.py`.

Still open: A job's module that does work at its top level, and then fails at an `import`, runs again without using an
attempt. In `tests/known_issues/`, `test_a_module_that_acts_and_then_fails_at_an_import_has_had_its_start` is expected
to fail.
