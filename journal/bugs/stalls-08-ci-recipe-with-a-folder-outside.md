# stalls-08: the recipe for CI fails with `BUCKETLOG_DIR` outside the clone

State: open

Found by: a tester, a model.

Showed: With that variable set as `docs/recipes.md` suggests, `work` could not read `bucketlog.toml`.

Cause: The variable also moves the workspace, where jobs are defined and run.

Tried: No fix.

Left to try: Let the workspace be named apart from the checkout, or drop that advice.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
