# stalls-11: `verify` on demand fails on a full disk

State: open

Found by: a tester, a model.

Showed: It raised `DiskError` for a sound checkout.

Cause: It ends with a `sync`, which must store the time of the bucket's confirmation. Its checks have passed by then.

Not chosen: Ignoring that error. One may also come before the copy is compared with `head`, so a copy that has diverged could pass.

Left to try: Keep a confirmation in memory when the disk refuses it.

Test: In `tests/known_issues/test_open_needless_refusals.py`.
