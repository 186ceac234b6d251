# job-19: a report runs beside or before its retried shard

State: fixed

Found by: the `earlier` tester, a model.

Showed: It started while the retry ran, or first when both were retried by one command.

Cause: A dependency that had once ended was taken for settled.

Fix: Dependencies are asked again at each gate and at the claim. See [pipelines](../pipelines.md#gates-that-shut-again).

Cost: None known.

Test: `test_a_report_waits_again_for_a_shard_that_is_retried` and
`test_a_shard_and_its_report_that_are_retried_together_run_in_order` in `tests/jobs/test_job_order.py`.
