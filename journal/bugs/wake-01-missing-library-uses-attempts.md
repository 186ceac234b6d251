# wake-01: runners that lack a library use up a job's attempts

State: open

Found by: the tester `wake`, a model.

Showed: A module's first line imported a library that three idle runners lacked. The job had failed before the runner
that had it came up. 0.3.0 finished it.

Cause: The fix of job-50 counts any start of a module's body as a run of its code. That fix stays, since code that runs
too often is worse than a job that fails and says why.

Fix: None was tried. Look for the module's top-level imports before running any of it.

Test: `tests/known_issues/test_open_job_terms.py`.
