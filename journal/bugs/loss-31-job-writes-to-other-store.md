# loss-31: a job of `-C staging work` writes to the store that `BUCKETLOG_DIR` names

State: fixed

Found by: the tester `earlier`, a model.

Showed: The job's own `bucketlog put` went to the other store.

Cause: The job inherited the runner's `BUCKETLOG_DIR`.

Fix: The runner sets that variable to its workspace. The case fails on 0.1.0 and passes on 0.2.0.

Cost: None known.

Test: `test_a_jobs_commands_reach_its_runners_store` in `tests/cli/test_cli_steering.py`.
