# job-11: a module that does its work on import runs again and again

State: fixed

Found by: the tester `field`, a model.

Showed: With `attempts = 1`, a script without a `__main__` guard sent its mail 4 times in 25 s, and the job stayed
pending.

Cause: Every failure to load counted as a runner that lacks the code, which uses no attempt.

Fix: The job has started once its module is imported. An `ImportError` or `SyntaxError` leaves it to others only if the
source of what ran shows no work (`jobs/failed_import.py`). In the modules that were being imported, that means no call
but set-up such as `sys.path.insert`. In the workspace's modules that had loaded, calls that define a name are allowed
too. Installed libraries are taken to do no work on import.

Cost: A module that raises on import, lacks the function, or makes another call before its missing import now fails the
job instead of leaving it to another runner.

Test: `test_a_module_that_acts_on_import_has_had_its_start` and the two after it, in `tests/cli/test_cli_verdicts.py`.
