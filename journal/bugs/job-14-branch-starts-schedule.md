# job-14: one `work` on a branch starts its schedule in production

State: fixed

Found by: the `earlier` tester, a model.

Showed: Production deployed at every slot, with the branch's arguments.

Cause: The first runner that had a schedule in its file added it to the store.

Fix: Only `apply` starts a schedule. See [steering](../steering.md#what-a-runner-may-change).

Cost: A deployment must run `apply`.

Test: `test_a_branchs_runner_starts_no_schedule` in `tests/jobs/test_job_steering.py`.
