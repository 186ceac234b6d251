# buoy-08: a runner that cannot reach `lineages/` keeps a finished job running

State: open

Found by: a tester, a model.

Showed: The job was still `running` 12 TTLs after its command ended, beside a healthy runner. With the wait off, as
0.3.0 had it on Amazon S3, it ends at once.

Cause: From reading: the writer cannot secure the last round, and never posts to the inbox instead. Its heartbeat goes
on.

Fix: None was tried. It could post, or stop renewing once a job's end has not been saved for a TTL.

Cost: None.

Test: `tests/known_issues/test_open_spare_waits.py`.
