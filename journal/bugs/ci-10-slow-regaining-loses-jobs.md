# ci-10: after an outage of writes, a runner regains its jobs too slowly

State: fixed

Found by: a run of CI.

Showed: In seed 150 with a mirror, all writes failed for 6 s, at a TTL of 3 s. A sound runner's commits were then slow,
among other writers, and a new sweeper ended two of its jobs.

Cause: There were two. A release whose lease lapsed had that lease excluded from its heartbeat, so watchers ended a job
that had finished in the outage while its runner was regaining it. And only a process with a renewer went on with a
lapsed heartbeat. In both, nothing but the sweeper's reprieve kept the job, and a slow commit outlasts any such wait.

*Wrong guess:* that the runner resumed its jobs one at a time. The job that was resumed was another runner's.

Fix: A lapsed heartbeat goes on, with or without a renewer, for as long as work awaits the lease. A release that only
lapsed does not give it up.

Cost: Off Linux too, a runner that can renew but cannot commit now keeps a suspended job, as it keeps a running one.

Test: `tests/jobs/test_job_slow_regaining.py`. The search of seeds no longer leaves anything out.
