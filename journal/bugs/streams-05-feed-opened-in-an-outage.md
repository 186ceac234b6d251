# streams-05: a feed opened in an outage skipped its own process's write

State: fixed

**Found by** a tester of the fixes, a model.

**Showed.** After one error, the feed never gave a put made since the outage. Another put was refused after 0.3 s of its
6.

**Cause.** The first fixes of hang-23 and wrong-09. Writes waited only for the feed's first read of `head`, and failed
with it.

**Fix.** Until the feed has its place, a write reads `head` for it, within the write's own timeout. The reader still
hears of the failure once, since others' writes in the gap are missed.

**Cost.** None known.

**Test.** `test_a_feed_opened_in_an_outage_skips_no_write_of_its_own_process_and_fails_none`.

**Second fix.** After its one error, the feed still went on without what others had written in the gap. Now a feed that
gets its place over a second late goes back to the newest commit that is surely older than the call, and that error is
gone.

**Cost.** Such a feed may give commits of the 3 s before the call, if its checkout had not seen them.

**Test.** `test_a_feed_opened_in_an_outage_skips_no_write_of_another_checkout` in `tests/api/test_feed_starts.py`.
