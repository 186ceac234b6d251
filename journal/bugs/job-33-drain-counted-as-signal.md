# job-33: after `runner drain`, one SIGTERM kills the running job

State: fixed

Found by: the tester `field`, a model.

Showed: A deployment drained the runner, its service manager sent the first SIGTERM, and a job with `attempts = 1` was
`lost`.

Cause: `WorkControl.signal` took any drain for a first signal.

Fix: It counts only its own calls.

Cost: None known.

Test: `test_the_first_signal_after_a_remote_drain_lets_the_job_finish` in `tests/cli/test_cli_verdicts.py`.
