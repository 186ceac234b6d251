# plain-04: a freeze for a full disk counts towards a job's timeout

State: partly fixed

Found by: a tester, a model.

Showed: A job of 10 s with `timeout = 15` ran for 5 s, was frozen while the disk was full for 20 s, and timed out.

Cause: A command whose deadline file cannot be replaced is frozen at the old deadline. Its lease is still renewed, and
the timeout left out only time without a lease.

Fix: The thread that writes that file reports such freezes, and the timeout leaves them out.

Cost: The job stays frozen and `running` until there is room, now even if it has a `timeout`. Rewriting the file in place
would need no room, but a command could then read a torn deadline.

Test: `test_a_freeze_for_a_full_disk_does_not_count_towards_the_timeout` in `tests/jobs/test_job_children.py`.

Still open: The frozen job keeps its lease for as long as the disk is full, so no other runner takes it. Letting the
lease go after 30 s was not tried. The test of this is in `tests/known_issues/test_open_endless_waits.py`.
