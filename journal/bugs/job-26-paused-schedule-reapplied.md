# job-26: a paused schedule runs again after it is removed and applied again

State: fixed

Found by: the tester `field`, a model.

Showed: After a rollback and a new release, a schedule that nobody had resumed submitted 5 jobs in 5 s.

Cause: One field held both states, so `removed` replaced `paused`.

Fix: A removed schedule's record says whether it `was_paused`, and it then comes back paused.

Cost: One more optional field in a schedule's record.

Test: `test_a_paused_schedule_that_is_removed_comes_back_paused` in `tests/jobs/test_job_schedule_changes.py`.
