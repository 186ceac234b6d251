# job-09: a timed-out thread runs beside its retry, even under `limit = 1`

State: fixed

Found by: the tester `suspects`, a model.

Showed: Another runner began the second attempt 9 s before the first one's thread ended.

Cause: The runner ended the attempt at the timeout, although it cannot stop a thread.

Fix: While such code runs, and the job has a retry left or holds a turn under a limit, the runner keeps the lease.
Otherwise it takes the lock `code of job ID` before it ends the attempt, and keeps that until the code ends
(`jobs/stragglers.py`). Runners pass over a job whose lock is held, so `job retry` is accepted and waits. The same goes
for a cancelled thread. The code's writes are refused from the timeout on.

Cost: A thread that never returns holds up its job until its database is closed, or the lock is broken. A 0.2.0
runner ignores the lock.

Later: A tester found a case that this fix missed: standin-02.

Test: `test_code_that_cannot_be_stopped_is_joined_by_none_on_another_runner`, and
`test_a_job_that_is_retried_by_hand_waits_for_its_code_that_runs_on` with the one after it, in
`tests/jobs/test_job_failures.py`.
