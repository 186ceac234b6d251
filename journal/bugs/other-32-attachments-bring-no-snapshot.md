# other-32: a log that grows by attachments gets no snapshot for minutes

State: fixed

**Found by** a tester, a model.

**Showed.** After 60 commits of 2 MB from a writer that does not follow, a running `follow` took no snapshot for minutes.

**Cause.** A follower reads the index only when its polls show that the log has moved far. They gave the rounds and the frames'
bytes, which leave attachments out.

**Fix.** In format 3 each poll also gives the bytes attached so far.

**Tests.** `test_a_follower_notices_a_log_that_grows_only_by_attachments`.
