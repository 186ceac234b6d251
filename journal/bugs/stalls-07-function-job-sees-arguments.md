# stalls-07: a function job finds bucketlog's arguments in `sys.argv`

State: open

Found by: a tester, a model.

Showed: It held the function's name and a path, which a job that parses its arguments takes for its own.

Cause: `jobs/runner/function_child.py` leaves its arguments there.

Tried: No fix.

Left to try: Remove them before the job's module is loaded.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
