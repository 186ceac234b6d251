# job-68: `apply --yes` in an old branch removes a schedule and a limit

State: fixed

Found by: a review of 0.4.0, by a model.

Showed: It exited 0 and asked nothing.

Cause: A setting that a job's definition lacks was taken for one to remove.

Fix: That [needs `--allow-removal`](../unattended-commands.md), or a yes at the prompt.

Test: `test_apply_removes_or_loosens_only_if_that_is_allowed`.
