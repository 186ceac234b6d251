# ci-04: a simulation hung in CI, after a test with two worlds

State: fixed

Found by: CI, once.

Showed: A test of a planted bug spun for 13 minutes, until it was killed.

Cause: The lab. Two simulated worlds, one inside the other, undid their patches of `flock` in the wrong order, which left one in
place. In a later simulation of that process, each lock that a crash released was noted again, without end. It showed only
if one worker ran both tests.

Fix: Worlds undo their patches in reverse order of entry, and always call the real `flock`.

Test: `test_worlds_inside_each_other_leave_no_patch_behind`.
