# wick-03: on a slow link, `backup` fails with a 412 for its own upload

State: fixed

Found by: the tester `wick`, a model.

Showed: It exited 7 at 30 kB/s, in three runs of three, and in 0.3.0 too. A second `backup` succeeded.

Cause: `BucketClient.swap` reads the object back under the upload's spent deadline, as `create` did in loch-06.

Fix: That read has its own timeout. If it times out for a large object, `swap` looks for its upload as `create` does.

Failed attempt: With the timeout alone, `backup` still failed at 30 kB/s in turns of 64 KiB.

Cost: An outage that begins just then can take one more timeout to be reported.

Test: In `tests/bucket/test_bursty_links.py`.
