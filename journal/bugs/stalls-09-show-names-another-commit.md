# stalls-09: `show 9999` says that there is no commit 9998

State: open

Found by: a tester, a model.

Showed: That message, in a store with one commit.

Cause: The error names the commit before the one that was asked for. It was not traced further.

Tried: No fix.

Left to try: Check the number that was given first.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
