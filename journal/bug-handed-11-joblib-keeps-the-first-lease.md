# handed-11: A job that raises fails the next job that uses `joblib.Parallel`

State: open

Found by: a tester, a model.

Showed: Job 1 used `joblib.Parallel` and raised. Job 2's workers got `LeaseLost` for job 1's lease. 0.2.0 does the same.

Cause: joblib keeps its workers between calls. They start as a `Process` of the first block, and its executor is none
of the wrapped ones, so later work brings no lease.

Fix: None was tried, for lack of time. Letting the workers go is unsafe until their work carries its own leases.

Test: `tests/known_issues/test_open_handed_on_work_bugs.py`.
