# job-09: a timed-out thread runs beside its retry, even under `limit = 1`

State: partly fixed

Found by: the tester `suspects`, a model.

Showed: Another runner began the second attempt 9 s before the first one's thread ended.

Cause: The runner ended the attempt at the timeout, although it cannot stop a thread.

Fix: While such code runs, and the job has a retry left or holds a turn under a limit, the runner keeps the lease. The
code's writes are refused from the timeout on. Otherwise the attempt ends at once, as before.

Cost: A thread that never returns keeps such a job `running` until its runner is stopped. `job retry` of a job with no
limit can still overlap a thread that timed out.

Test: `test_code_that_cannot_be_stopped_is_joined_by_none_on_another_runner` in `tests/jobs/test_job_failures.py`.

Still open: `job retry` can start a job beside its own thread that timed out. In `tests/known_issues/`,
`test_a_job_that_is_retried_by_hand_waits_for_its_code_that_timed_out` is expected to fail.
