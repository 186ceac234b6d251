# cove-10: healthy runners evict one another after a recovery, or if they are far

State: fixed

Found by: the tester `cove`, a model. It came with the fix of job-41, and was in no release.

Showed: In the wait after `recover`, 12 runners made 434 commits in 30 s. Beside a near runner, one that was 1 s from the
bucket took 50 s to start three jobs, where 0.3.0 took 17.

Cause: Any slot that did not claim its job in time was taken for a dead runner's, even the evicting runner's own.

Fix: Time does not count while no lease can be granted. A runner never evicts itself. One that was late in the last ten
minutes and is back in line gets 15 s more.

Cost: If that runner then dies, its job waits 15 s longer in a backlog. A far runner is still evicted once.

Test: `tests/jobs/test_job_evictions.py`.
