# ledger-04: a runner whose jobs saturate its core loses their leases

State: fixed

Found by: a tester, a model.

Showed: `work` ran 64 computing jobs on one core, 200 ms from the bucket, at the default TTL. Their leases lapsed again
and again, and in 3 runs of 4 an idle runner started some a second time. Each result was saved once. With 32 jobs none
lapsed.

Cause: Each job has its own session, so the kernel gives the runner one share in 65, and it needs about 65 ms of CPU a
second. Its main thread waited for the core for 54 s of 63, and the thread that renews for 36 s.

Attempts: Each was run once at each TTL, with 64 jobs on one core. The figures are suspensions of a job. Neither is in
use, since each would change how every job runs.

| | TTL 30 s | 10 s | 3 s | Against it |
|---|---|---|---|---|
| As it is | 94 | 156 | 550 | |
| All keepers in one session | 0 | 0 | 0 | A keeper relies on its session to know its job's process groups, and a job that signals its session would end the others. It can help only where the kernel shares the core by session. |
| Keepers and jobs at nice 10, with their sessions | 0 | 0 | 94 | A keeper shares its job's session, so it too gets a ninth of the weight, and it must freeze the job on time. Jobs would yield to all else on the machine. |

Fix: The [renewer](../renewer.md) has a session of its own, and a runner's jobs [share one heartbeat](../shared-heartbeats.md).
A runner that is too slow to pass
a renewal on only has its jobs frozen for a moment.

Test: `test_a_runner_whose_jobs_fill_its_core_keeps_their_leases`, in `tests/cli/test_cli_renewer.py`.
