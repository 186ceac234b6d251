# other-19: with `follow=False`, polling goes on after a wait

State: fixed

**Found by:** the `core` and `local` testers, both models.

**Showed:** After `sync(to=)` had returned, it sent 27 requests in 8 s.

**Cause:** A wait or a feed started following, and only closing ended it.

**Fix:** The poller counts those who follow, and stops with the last.

**Cost:** A feed in such a database no longer polls while its caller handles a change.

**Test:** `tests/replica/test_persistence.py`, `test_a_database_that_does_not_follow_polls_only_while_a_call_waits`.
