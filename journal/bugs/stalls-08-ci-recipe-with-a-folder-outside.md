# stalls-08: the recipe for CI fails with `BUCKETLOG_DIR` outside the clone

State: fixed

Found by: a tester, a model.

Showed: With that variable set as `docs/recipes.md` suggests, `work` could not read `bucketlog.toml`.

Cause: The variable also moves the workspace, where jobs are defined and run.

Fix: The advice was wrong for jobs, and the recipe now gives it only to those who run none.

Rejected: Running the current folder's jobs when the variable is set. A worktree that borrows a checkout in that way is
promised the checkout's jobs.

Test: Only the manual has changed. `tests/docs` runs the recipe itself.
