# expiry-02: records that a longer prefix kept for ever kept the store busy

State: fixed

Found by: a tester, a model, on real processes.

Showed: Two rules of 10 s made 41 commits in 10 s, with nothing that could ever expire.

Cause: A sweep is skipped if its prefix is empty, but records under a longer prefix's rule counted too.

Fix: It looks only at the keys that its own rule covers.

Test: `test_records_that_a_longer_prefix_keeps_leave_the_store_idle`, in `tests/maintenance/test_expiry.py`.
