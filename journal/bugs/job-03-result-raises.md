# job-03: a generator in a result ends the runner

State: fixed

Found by: the tester `jobs`, a model.

Showed: A job's `submit` was a generator that raised `KeyError`. Three runners exited, and a sound job beside it started
three times and was `lost`.

Cause: Reading a result runs the job's code, and only `InvalidInput` was expected of it.

Fix: Whatever it raises fails that attempt, with the traceback in its output. A result is read only once.

Cost: None known.

Test: `test_a_result_that_raises_fails_only_its_own_job` in `tests/jobs/test_job_failures.py`.
