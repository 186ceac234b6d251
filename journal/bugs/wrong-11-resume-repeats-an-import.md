# wrong-11: the advised resume repeated a whole import

State: fixed

**Found by** the `core` tester, a model.

**Showed.** After an import's last record, `feed.commit` was still the commit before it.

**Cause.** The import's commit came in an empty batch of its own, which only the next read fetched.

**Fix.** The last batch of records is held back, and goes with that commit.

**Cost.** A feed holds one more batch of an import in memory.

**Test.** `test_after_the_last_record_of_an_import_a_feed_stands_at_that_import`.
