# wick-03: on a slow link, `backup` fails with a 412 for its own upload

State: open

Found by: the tester `wick`, a model.

Showed: It exited 7 at 30 kB/s, in three runs of three, and in 0.3.0 too. A second `backup` succeeded.

Cause: `BucketClient.swap` reads the object back under the upload's spent deadline, as `create` did in loch-06.

Tried: Giving that read its own timeout mended one run. It is not adopted yet.

Test: `test_a_backup_is_not_refused_for_its_own_upload` in `tests/known_issues/test_open_bursty_links.py`.
