# job-44: a runner submits no slots during its last job

State: fixed

Found by: a tester, a model.

Showed: Four of the five slots that came during the only runner's last job were never submitted.

Cause: A runner that would claim no more did no chore either. So it was for one that was draining.

Fix: It does chores for as long as it is up.

Cost: None.

Test: `test_a_runner_submits_slots_during_its_last_job`, in `tests/jobs/test_job_throw_away_runners.py`.
