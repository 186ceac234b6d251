# hang-24: `feed.close()` from another thread raised, and the reader waited on

State: fixed

**Found by** the `core` tester, a model.

**Showed.** It raised `RuntimeError`.

**Cause.** It closed a generator that was running.

**Fix.** Closing first ends the read under way, whose reader sees the end of the feed.

**Cost.** None known.

**Test.** `test_closing_a_feed_ends_the_thread_that_waits_on_it`.
