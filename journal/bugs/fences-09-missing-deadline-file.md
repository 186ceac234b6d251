# fences-09: a missing deadline file frees a block's program

State: fixed

Found by: the tester of the fixes to fences, a model.

Showed: A killed holder's `.bucketlog` was deleted, and its program overwrote the next holder's record.

Cause: Any missing file meant that the block had returned.

Fix: Only a record in `leases/endings` lets a program go. Without that and the deadline file, the log judges. A first
fix took a missing file in a folder that was still there for a return, which is kept for holders that run 0.2.0.

Cost: 12 bytes, never removed, for each block that starts a program or forks. If that file is deleted or out of sight, a
program is refused once its block has ended, even if it returned.

Test: `test_the_work_of_a_lost_lease_is_refused` in `tests/leases/test_wrapped_library.py`.
