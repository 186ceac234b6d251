# fences-09: a missing deadline file frees a block's program

State: partly fixed

Found by: the tester of the fixes to fences, a model.

Showed: A killed holder's `.bucketlog` was deleted, and its program overwrote the next holder's record.

Cause: Any missing file meant that the block had returned.

Fix: It means that only if the file's folder is there. Otherwise the log judges.

Cost: A program that cannot see that folder is refused once the block has ended, even if it returned.

Test: `test_a_lost_lease_fences_what_follows_from_its_work` in `tests/leases/test_handed_on_work.py`.

Still open: The program is freed if the file is deleted and its folder stays, or is made again.
In `tests/known_issues/`, `test_a_program_is_fenced_though_its_deadline_file_is_deleted` is expected to fail.
