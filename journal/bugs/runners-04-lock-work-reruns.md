# runners-04: under `lock -- bucketlog work`, a job that fails by itself in a drain runs again

State: fixed

Found by: the tester `runners`, a model.

Showed: After one SIGTERM to `lock`, a job that got no signal and exited 1 was `stopped`, and started twice.

Cause: The keeper passed the signal to the runner's bystander but not to its jobs, and the runner takes the bystander's
death for a signal to them.

Fix: The keeper spares the bystander too, which it knows by its words.

Cost: none known.

Test: `test_a_signal_that_lock_passes_to_a_runner_is_not_taken_for_one_to_its_job` in `tests/cli/test_cli_verdicts.py`.
