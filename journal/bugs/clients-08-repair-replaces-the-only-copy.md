# clients-08: a repair replaces the only copy of writes that the bucket lost

State: fixed

Found by: the `clients` tester, a model.

Showed: The bucket was rolled back past ten saved writes, and one bit of `state/log` was flipped. `get` repaired the
copy, and called a saved record absent. After the first fix it still did, if the whole file was damaged and the bucket
had been written to.

Cause: With its state unreadable, the copy had no position to compare with the log, so it was replaced unchecked.

Fix: Each state has its own checksum, so the furthest intact one is found in the damaged file. If there is none, the
list of the runs gives the position of the tables that are left. That position must be in the log, as any must. So must
[the owed round](wrong-12-own-write-on-a-full-disk.md), which a copy with no position was not asked for.

Cost: A repair reads the damaged file once more. Tables that 0.2.0 wrote have no position until they are next compacted.

Test: `test_a_repair_does_not_replace_the_last_copy_of_writes_that_the_bucket_lost`, in
`tests/checkout/test_folder_faults.py`, and the first two in `tests/checkout/test_lost_writes.py`.
