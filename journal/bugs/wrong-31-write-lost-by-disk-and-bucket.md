# wrong-31: after a disk error and a rollback, reads lack the checkout's saved write

State: fixed

Found by: the `suspects` tester, a model.

Showed: The disk refused a saved round, and the bucket was then rolled back. `get` said that the key was absent, and
`export` exited with 0. After the first fix it still did, once history had been collected or the store recovered.

Cause: The owed round only made a read catch up. Nothing compared it with what the bucket then gave.

Fix: A `head` that is behind [the owed round](wrong-12-own-write-on-a-full-disk.md) is a divergence. So is a
recovery that left it out, and another round under its number in the log or the trail, where the writer had seen that
round. Removing `.bucketlog/owed` accepts the loss.

Cost: Such a checkout refuses even `export --offline` until then.

Test: `test_a_saved_write_that_both_the_disk_and_the_bucket_lost_is_not_read_past`, in
`tests/checkout/test_own_writes.py`, and `test_a_write_that_both_the_disk_and_the_bucket_lost_is_not_read_past`, in
`tests/checkout/test_lost_writes.py`.
