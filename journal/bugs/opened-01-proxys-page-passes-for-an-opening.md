# opened-01: a proxy's page passes for the opening of a recovery

State: fixed

Found by: seed 94 of `simulate --channels`.

Showed: A recovery never stored its claim, and writers built on it. One that had lost to another could so hide that one's saved writes.

Cause: Any 200 for `lineages/LINEAGE/opened` was taken for that object, though only one byte was asked for and none was checked.

Fix: The reply must begin with the envelope of that store and lineage.

Test: `test_a_proxys_page_does_not_pass_for_the_opening_of_a_recovery_that_lost`, in `tests/copies/test_rival_recoveries.py`.
