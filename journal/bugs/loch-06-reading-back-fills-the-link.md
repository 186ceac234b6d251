# loch-06: a runner filled its own link with copies of its result, so a finished job ran again

State: fixed

Found by: a tester, a model.

Showed: On a link of 60 kB/s, a runner with a result of 2 MB asked for 40 MB of downloads, and lost its lease after
about 240 s. So did 0.3.0.

Cause: Traced on both releases. The link hides an upload's progress, as a proxy may. The first PUT landed after it had
timed out, and the fourth was refused at 145 s. `create` then read the object back, to prove it its own. That read has a
fresh deadline, but took the length of its tries from the upload's, which was spent. So it was the least, 1 s. The link
moves 64 KiB every 1.1 s, and each second with no bytes began another whole download beside the others. That made the
gaps longer. With 19 open, no renewal was answered in time.

Fix: `_tries` ignores its caller's deadline. In the same case one download proves the upload, and the job is done once,
after 182 s.

Cost: None measured. Such an upload is still sent up to four times while its timeout grows. On slower links the lease can still be lost, which is wick-02.

Test: `test_one_that_outlasts_the_timeout_is_read_back_only_once` in `tests/bucket/test_upload_window.py`.
