# maple-07: a runner that was stopped saves the result that a freeze held back

State: fixed

Found by: a tester, a model. It followed the recipe for bad data on MinIO.

Showed: The runner had had both signals, and the freeze was ended 8 s later. Its nonsense was saved. With a longer freeze, by reading, the job stayed `running` for ten more TTLs.

Cause: A stopped runner gives a completion 10 s, as for an outage.

Fix: A runner that must end waits out no freeze. It drops the result, and hands the job back as `stopped`.

Test: `test_a_runner_that_is_stopped_hands_back_a_job_whose_result_waits`, in `tests/jobs/test_job_rules.py`.
