# wick-03: on a slow link, `backup` fails with a 412 for its own upload

State: open

Found by: the tester `wick`, a model.

Showed: It exited 7 at 30 kB/s, in three runs of three, and in 0.3.0 too. A second `backup` succeeded.

Cause: `BucketClient.swap` reads the object back under the upload's spent deadline, as `create` did in loch-06.

Tried: Giving that read its own timeout mended one run. It is not adopted yet.

Test: none. It has been shown only on real processes, in runs of minutes.
