# clients-08: a repair replaces the only copy of writes that the bucket lost

State: partly fixed

**Found by:** the `clients` tester, a model.

**Showed:** The bucket was rolled back past ten saved writes, and one bit of `state/log` was flipped. `get` repaired the
copy, and called a saved record absent.

**Cause:** With its state unreadable, the copy had no position to compare with the log, so it was replaced unchecked.

**Fix:** Each state has its own checksum, so the furthest intact one is found in the damaged file, and must be in the
log as any position must. Damage that passes for a torn end is caught by [the owed
round](bug-wrong-12-own-write-on-a-full-disk.md), which now has its chain. A file with no intact state is still
replaced, unless the bucket is behind that round.

**Cost:** A repair reads the damaged file once more.

**Test:** `tests/checkout/test_folder_faults.py`,
`test_a_repair_does_not_replace_the_last_copy_of_writes_that_the_bucket_lost`.

**Still open.** If the bucket is rolled back and written to, and a checkout's state file is wholly damaged, its repair
drops the last copy of the lost writes. In `tests/known_issues/`,
`test_a_state_file_that_is_all_damaged_does_not_cost_writes_that_the_bucket_lost` is expected to fail.
