# job-41: a dead idle runner starves the most urgent job

State: fixed

Found by: a tester, a model.

Showed: After an idle runner was killed, throw-away runners started 60 later jobs, and never the one of priority 100.

Cause: The first job is paired with the first slot in line. In a backlog, only a claim removed that slot, and only once
its runner had itself waited for eight patiences.

Fix: Removing a slot that has had a job for one patience is now a chore. Busy runners do it too, and a leaving runner
waits for it.

Cost: A commit for each such removal, and up to 1.5 s of a runner's exit. The runner that finds the dead slot has by
then begun the next job in line, so the urgent one goes to the next slot that is free.

Test: `test_a_dead_idle_runner_does_not_starve_the_most_urgent_job`, in `tests/jobs/test_job_throw_away_runners.py`.
