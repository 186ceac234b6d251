# cove-11: a slot starts beside the thread of one that was deleted

State: fixed

Found by: the tester `cove`, a model.

Showed: Under `overlap = "skip"` a slot timed out, and its thread ran on. After `job delete`, the next slot started
beside it.

Cause: `making_way` heeded a straggler's mark only through its job's record.

Fix: The mark itself is enough.

Test: `test_no_slot_starts_beside_the_code_of_one_that_was_deleted` in `tests/jobs/test_job_overlap.py`.
