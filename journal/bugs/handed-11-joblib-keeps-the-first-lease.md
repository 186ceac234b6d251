# handed-11: A job that raises fails the next job that uses `joblib.Parallel`

State: fixed

Found by: a tester, a model.

Showed: Job 1 used `joblib.Parallel` and raised. Job 2's workers got `LeaseLost` for job 1's lease. 0.2.0 does the same.

Cause: joblib keeps its workers between calls. They start as a `Process` of the first block, and its executor is none
of the wrapped ones, so later work brings no lease.

In 0.2.3: No fix was tried, for lack of time. Letting the workers go is unsafe until their work carries its own leases.

Fixed in 0.3.0: The `submit` of joblib's executor is wrapped like the others, if joblib is loaded when the block begins.
Its workers then start with no label, which is [safe](../failing-safe.md), and each piece of work brings its own.
`test_joblibs_workers_are_under_the_block_that_gave_them_their_work` is in `tests/leases/test_unlabelled_programs.py`.
