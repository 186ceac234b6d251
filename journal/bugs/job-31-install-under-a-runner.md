# job-31: `pip install` under a runner fails or loses its jobs

State: fixed

Found by: the `earlier` tester, a model.

Showed: Function jobs failed, or the runner crashed after a claim.

Cause: The runner imported modules on first use, so it mixed two releases.

Fix: It loads everything first, checks its files before each claim, and leaves if they differ. See
[steering](../steering.md#a-runner-whose-code-is-replaced).

Cost: The runner exits with 1, and something must start it again.

Test: `test_a_runner_whose_code_is_replaced_spends_no_attempt` in `tests/cli/test_cli_steering.py`;
`test_nothing_that_a_runner_uses_imports_more_of_bucketlog_later` in `tests/jobs/test_job_installation.py`. The tester's
case was repeated between two builds with different code and versions, in both directions. The runner exited with 1, and
its successor did all three jobs.

It was repeated with format 3: between two builds in both directions, and from 0.2.2 and 0.2.3 with `upgrade` before the restart. No job was spoilt.
A rollback to those releases cannot be tried, since they refuse to join a store of format 3.
