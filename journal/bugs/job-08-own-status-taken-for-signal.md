# job-08: during a drain, a job's own exit 129 is taken for a signal, and it runs again

State: fixed

Found by: the tester `jobs`, a model.

Showed: After `runner drain`, a job with `retries = 0` exited 129, as `git` does for a wrong option, and started twice.

Cause: Any status of 129, 130 or 143 in a draining runner counted as a signal to the whole service.

Fix: It takes evidence: the runner's idle bystander process has died too, or the runner was signalled and the keeper saw
the job die of a signal.

Cost: A job that turns a signal into an exit status is `failed`, not handed back, unless the signal reached the whole
service. A job that fails during a drain is recorded a second later.

Test: `test_a_jobs_own_status_is_not_taken_for_a_signal` and the one after it, in `tests/cli/test_cli_verdicts.py`.
