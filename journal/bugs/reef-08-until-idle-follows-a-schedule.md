# reef-08: `--until-idle` never exits if a job ends just before its next slot

State: fixed

Found by: a tester, a model.

Showed: With a slot every 15 s and a job of 13 s, the runner was still up after 190 s.

Cause: A parting runner waits for a slot that is due within 2 s. It then ran that job, and began to part afresh.

Fix: A runner that still takes jobs waits for such a slot only the first time that it is idle.

Cost: At its second parting, it leaves a slot that is not yet proven due to the next runner.

Test: `test_a_job_that_ends_just_before_its_next_slot_lets_a_runner_be_idle` in
`tests/jobs/test_job_throw_away_runners.py`.
