# loss-21: from a checkout behind the backup, `recover --to` keeps 30 of 56 commits

State: fixed

**Found by** the tester of the operator's tools, a model.

**Showed.** The old place's segments followed from the backup, and not from the checkout.

**Cause.** The old place was read before the backup had brought the checkout up to it.

**Fix.** It came with format 2. Whole heads come first, and remains are tried until none adds anything.

**Cost.** None known.

**Test.** In `tests/copies/test_recovery_elsewhere.py`,
`test_a_backup_bridges_the_way_to_the_segments_of_a_store_that_lost_its_head`.
