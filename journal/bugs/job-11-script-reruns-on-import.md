# job-11: a module that does its work on import runs again and again

State: fixed

Found by: the tester `field`, a model.

Showed: With `attempts = 1`, a script without a `__main__` guard sent its mail 4 times in 25 s, and the job stayed
pending.

Cause: Every failure to load counted as a runner that lacks the code, which uses no attempt.

Fix: The job has started once its module is imported. Only a `SyntaxError`, or an `ImportError` that passed through none
of the module's functions, leaves it to others. A module that works at its top level and then fails at an `import` looks
just like one that lacks a library, so the definition decides. With `attempts = 1`, a failed import is the attempt if any
code ran for it: the module's, or that of a package above it. A module that is missing or does not compile ran none. The
runner also stands aside from the name, so that it does not fail the whole backlog.

Failed attempts: Telling the two apart by the source failed jobs for set-up such as `logger.setLevel` (standin-06). An audit
hook that noted writes, connections and new processes caught the script, but also `logging.basicConfig(filename=...)` and
`tempfile.gettempdir()`, and it missed work done through a C library. Looking for the imports before running the module would
refuse one that first extends `sys.path`.

Cost: With `attempts = 1`, a runner that lacks a library fails one job each time that it tries the name. With more attempts the
top level could still run on every try, until [job-50](job-50-failed-imports-use-no-attempt.md).

Test: `test_a_module_that_acts_on_import_has_had_its_start` and the three after it, in `tests/cli/test_cli_verdicts.py`.
