# job-17: `work` in a nested worktree runs the outer folder's definitions

State: fixed

Found by: the `earlier` tester, a model.

Showed: The job was done by the other branch's code, without a word.

Cause: The search for the checkout passed over the worktree's own `bucketlog.toml`.

Fix: `work` and `apply` refuse there. See [steering](../steering.md#whose-files).

Cost: Such a folder needs `-C` or `--config`.

Test: `test_a_worktree_inside_a_checkout_is_not_given_the_outer_definitions` in `tests/cli/test_cli_steering.py`.
