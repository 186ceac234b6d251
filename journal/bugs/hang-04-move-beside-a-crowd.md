# hang-04: a `move` beside a crowd crashes writers

State: fixed

**Found by:** the `record` tester, a model.

**Showed:** Writes ended as unknown, with an `AttributeError`, on a healthy bucket.

**Cause:** A writer waited for its machine's poll, and then used the shared news, which a move had meanwhile taken away.

**Fix:** That wait is gone, and nothing holds on to the news across another.

**Cost:** None known.

**Test:** `tests/replica/test_persistence.py`, `test_moves_fail_no_write_of_checkouts_that_share_a_machine`. Both seeds
fail on c3467f6.
