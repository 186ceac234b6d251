# plain-04: a freeze for a full disk counts towards a job's timeout

State: fixed

Found by: a tester, a model.

Showed: A job of 10 s with `timeout = 15` ran for 5 s, was frozen while the disk was full for 20 s, and timed out.

Cause: A command whose deadline file cannot be replaced is frozen at the old deadline. Its lease is still renewed, and
the timeout left out only time without a lease.

Fix: The thread that writes that file reports such freezes, and the timeout leaves them out.

Cost: The job stays frozen and `running` until there is room, now even if it has a `timeout`. Rewriting the file in place
would need no room, but a command could then read a torn deadline.

Test: `test_a_freeze_for_a_full_disk_does_not_count_towards_the_timeout` in `tests/jobs/test_job_children.py`.

Second fix: After 30 s of such a freeze the runner lets the lease end, and takes no other until there is room. So
another runner can start the job again, which uses an attempt. The test is
`test_a_job_that_stays_frozen_for_a_full_disk_is_given_up_until_there_is_room`, in the same file.
