# stalls-11: `verify` on demand fails on a full disk

State: partly fixed

Found by: a tester, a model.

Showed: It raised `DiskError` for a sound checkout.

Cause: It ends with a `sync`, which must store the time of the bucket's confirmation. Its checks have passed by then.

Not chosen: Ignoring that error. One may also come before the copy is compared with `head`, so a copy that has diverged could pass.

Fix: After that error, a copy that needed no repair is compared with the log, which stores nothing. It passes, at its own
commit, only if it is proven to be a prefix.

Cost: One more read of `head` on a full disk.

Test: `tests/on_demand/test_verify_on_a_full_disk.py`.

Still open: The tester `kauri`, a model, found (as kauri-04) that it still fails in a checkout with `--keep` that has followed
the log past a snapshot. `verify` then downloads the kept records to the disk, to compare them. That comparison is the check,
so its error cannot be ignored. Making it in memory was not tried. The test of this is in
`tests/known_issues/test_open_needless_refusals.py`.
