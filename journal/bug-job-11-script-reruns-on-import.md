# job-11: a module that does its work on import runs again and again

State: partly fixed

Found by: the tester `field`, a model.

Showed: With `attempts = 1`, a script without a `__main__` guard sent its mail 4 times in 25 s, and the job stayed
pending.

Cause: Every failure to load counted as a runner that lacks the code, which uses no attempt.

Fix: The job has started once its module is imported. Only a `SyntaxError`, or an `ImportError` that passed through none
of the module's functions, leaves it to others.

Still open: A module that does work at its top level and then fails at an `import` there is tried again, since that looks
just like a missing library. Telling them apart by the source was tried and undone: it failed jobs for set-up such as
`logger.setLevel` (standin-06). Counting the try as an attempt would end a job with `attempts = 1` on any runner that
lacks its library.

Failed attempt: An audit hook noted writes, connections and new processes during the import. It caught the script, but
also `logging.basicConfig(filename=...)`, `tempfile.gettempdir()` and `ctypes.util.find_library`, which would bring
standin-06 back, and it missed work done through a C library. Looking for the imports before running the module would
refuse one that first extends `sys.path`.

Cost: A module that raises on import, or lacks the function, now fails the job instead of leaving it to another runner.

Test: `test_a_module_that_acts_on_import_has_had_its_start` and the one after it, in `tests/cli/test_cli_verdicts.py`. For
the rest, `test_a_module_that_acts_and_then_fails_at_an_import_has_had_its_start`, in `tests/known_issues/`, expected to fail.
