# ledger-03: a large write takes minutes when only reads are answered

State: fixed

Found by: the tester of the core, a model.

Showed: With every PUT hanging, a put or an import of 3 MB took 5 minutes at `--timeout 6`.

Cause: The fix of hang-07 let an upload's timeout grow for as long as the bucket answered a listing, which one with a
stalled disk does.

Fix: It grows only while the bucket answers a tiny write.

Cost: One small PUT in place of a listing, for each timeout that a slow upload lasts.

Test: `test_a_large_write_is_given_up_in_time_if_only_reads_are_answered`, in `tests/promises/test_false_reads.py`.
