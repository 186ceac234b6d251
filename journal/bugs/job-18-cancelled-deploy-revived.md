# job-18: a filtered retry runs a deploy that a person cancelled

State: fixed

Found by: the `earlier` tester, a model.

Showed: A failed test had cancelled it. `job cancel` then exited 0, and `job retry --since 1h` ran it.

Cause: Cancelling a job that was already cancelled changed nothing.

Fix: A job that a dependency cancelled is in a stage of its own, from which a person's cancel moves it. See
[pipelines](../pipelines.md#gates-that-shut-again).

Cost: None known.

Test: `test_a_deploy_that_a_person_cancels_after_its_test_did_stays_cancelled` in `tests/jobs/test_job_order.py`.
