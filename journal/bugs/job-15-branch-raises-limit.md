# job-15: an old branch raises a limit, and a lowered one misses earlier jobs

State: fixed

Found by: the `earlier` tester, a model.

Showed: Deploys overlapped under `limit = 1`.

Cause: Every runner stored its file's limit, and a permit outlasted the limit that gave it.

Fix: A runner may only tighten a limit, and the limit is asked again at each claim. See
[steering](../steering.md#what-a-runner-may-change).

Cost: Loosening a limit takes `apply`.

Test: `test_a_branchs_runner_loosens_no_limit` in `tests/jobs/test_job_steering.py`;
`test_a_lowered_limit_holds_jobs_that_had_their_turn_and_keeps_their_order` in `tests/jobs/test_job_order.py`.
