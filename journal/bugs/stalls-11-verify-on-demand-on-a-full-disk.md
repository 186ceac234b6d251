# stalls-11: `verify` on demand fails on a full disk

State: open

Found by: a tester, a model.

Showed: It raised `DiskError` for a sound checkout.

Cause: It needs room for what it fetches. It was not traced further.

Tried: No fix.

Left to try: Compare in memory.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
