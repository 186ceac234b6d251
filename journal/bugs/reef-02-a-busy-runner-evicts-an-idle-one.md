# reef-02: a busy runner keeps evicting a healthy idle one

State: fixed

Found by: a tester, a model.

Showed: While a retry waited for its cancelled thread, the fleet made 22 commits in 20 s.

Cause: A runner learnt of a job's mark only by trying to claim it. A busy one never tried, so it thought that the idle
one was missing its turn.

Fix: Once a second, each runner looks for marks on the jobs that have slots.

Cost: One local read a second for each slot in line, while jobs are due.

Test: `test_a_busy_runner_evicts_nobody_for_a_job_that_waits_for_its_old_code` in
`tests/jobs/test_job_healthy_fleet.py`.
