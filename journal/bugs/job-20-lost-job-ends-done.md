# job-20: a `lost` build ends `done` after its cleanup has run

State: fixed

Found by: the `earlier` tester, a model.

Showed: Its cleanup ran and its deploy was cancelled. The runner then came back, and finished the build.

Cause: A lost job could always resume, whatever had acted on its loss.

Fix: `lost` becomes final in the commit in which another job acts on it. See
[pipelines](../pipelines.md#gates-that-shut-again).

Cost: The work of a runner that comes back after that is thrown away.

Test: `test_a_lost_build_that_others_have_acted_on_stays_lost` in `tests/jobs/test_job_order.py`.
