# loss-79: a `head` from before a collection takes a write

State: fixed

Found by: a tester, a model.

Showed: In a store that waits, `head` was put back after `gc`. `put --if-absent` of a key that was taken was saved, under a
used commit number.

Cause: The spare that would have shown it up had been collected, and writers read nothing else.

Fix: A collection first states its floor in the anchor, which a writer already reads beside each spare. A `head` that is
short of it stops the store. If the anchor is lost or unreadable, later segments and the trail stand in.

Comparing the trail before a process's first write was not built. The trail covers only dropped history, while spares go
after an hour. It can have 16 MB, and a process that has written before would not look again.

Release 0.3.0 states nothing when it collects. But it deletes the spare of that `head`'s own last round too. So whoever
finds that spare absent, if the round is over a minute old, lists the later segments of every lineage. A writer looks
for it again if it last saw it that long ago. Except on Amazon S3, readers now read the anchor too, so that none shows a
round that a killed writer built on such a `head` (buoy-10).

Cost: One LIST, one PUT and three GETs for a collection. One more GET for a write after a minute's quiet. Except on
Amazon S3, one more GET, beside the spare's, for each poll that finds new rounds.

Test: `tests/copies/test_head_from_before_a_collection.py` and `tests/copies/test_heads_without_spares.py`.

Left open in 0.4.0: After a collection by 0.3.0, such a `head` takes a write if it is under a minute old. So it does from a
process that has stayed open, if its one look for that spare fails, or from the next writer if that process is killed
just after storing its own. Listing for a young round was tried: it slowed each takeover by a trip, or made it depend on
listings. Looking before each swap until there is an answer stopped writes where reads take 20 s.

Three seconds in place of the minute was tried too, since 0.3.0 waits four before it drops history. That test then passed,
and so did 265 of spares, takeovers and outages. It is not yet adopted: the rest of the suite has not run on it, and it adds
a GET to most lone writes. It would only narrow the bug, since a collection that drops no history does not wait.

Closed by [format 4](../format-4.md): an older `head` takes no write, `upgrade` refuses one that was put back, and it raises the anchor. The
look for the spare, and the listing for an old round, were deleted, and [review-01](review-01-head-and-anchor-put-back.md) brought them back. The test is
`test_an_older_head_from_before_a_collection_that_stated_nothing_takes_no_write_and_no_upgrade`.
