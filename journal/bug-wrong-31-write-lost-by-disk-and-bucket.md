# wrong-31: after a disk error and a rollback, reads lack the checkout's saved write

State: partly fixed

**Found by:** the `suspects` tester, a model.

**Showed:** The disk refused a saved round, and the bucket was then rolled back. `get` said that the key was absent, and
`export` exited with 0.

**Cause:** The owed round only made a read catch up. Nothing compared it with what the bucket then gave.

**Fix:** A `head` that is behind [the owed round](bug-wrong-12-own-write-on-a-full-disk.md) is a divergence. So is
another round under its number, where the writer had seen that round and the bucket still keeps it. Removing
`.bucketlog/owed` accepts the loss.

**Cost:** Such a checkout refuses even `export --offline` until then.

**Test:** `tests/checkout/test_own_writes.py`,
`test_a_saved_write_that_both_the_disk_and_the_bucket_lost_is_not_read_past`.

**Still open.** If both a full disk and a rollback lose a saved write, and history is then collected, its checkout reads
on without it, in silence. In `tests/known_issues/`,
`test_a_write_that_the_disk_and_the_bucket_lost_is_missed_after_a_collection_too` is expected to fail.
