# job-41: a dead idle runner starves the most urgent job

State: fixed

Found by: a tester, a model.

Showed: After an idle runner was killed, throw-away runners started 60 later jobs, and never the one of priority 100.

Cause: The first job is paired with the first slot in line. In a backlog, only a claim removed that slot, and only once
its runner had itself waited for eight patiences.

Fix: Removing a slot that has had a job for one patience is now a chore. Busy runners do it too, and a leaving runner
waits for it. The last slots in line also hold back while the first ones, of other runners, have more urgent jobs.

Tried: The chore alone. The runner that found the dead slot had by then begun a later job, so the urgent one waited for
all of that. Among jobs of one priority, that is still how the next can start first.

Cost: A commit for each removal, and up to 1.5 s of a runner's exit. When jobs of several priorities fall due together,
the lesser ones may start a poll or two later.

Test: `test_a_dead_idle_runner_does_not_starve_the_most_urgent_job` and the two after it, in
`tests/jobs/test_job_throw_away_runners.py`.
