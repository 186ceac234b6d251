# local-02: with `follow=False`, a feed that is read under short timeouts never polls

State: fixed

**Found by:** the `local` tester, a model.

**Showed:** A loop of `wait_for(anext(feed), 1)` with `poll_interval=2` sent no request in 22 s, and never gave a
teammate's write.

**Cause:** An unreleased fix made each wait start following afresh, and each start put the next poll off by a whole gap.

**Fix:** Only a process's first start puts it off.

**Cost:** None known. A later wait polls at once if a poll is overdue.

**Test:** `tests/replica/test_polling.py`, `test_a_feed_that_is_read_under_short_timeouts_still_polls_at_its_interval`.
