# olive-02: measuring a prefix downloaded its recent large commits

State: fixed

Found by: the tester `olive`, a model. It came with the fix of hazel-01.

Showed: A put fetched 430 kB in place of 3.

Cause: Each miss also asked for the tail's attachments, which a measure never reads.

Fix: A need of indexes alone does not.

Test: `test_measuring_a_prefix_does_not_download_its_later_commits`, in `tests/maintenance/test_overdue_upkeep.py`.
