# loss-41: one garbled read in `gc` erases the trail

State: fixed

**Found by:** the `earlier` tester, a model.

**Showed:** The collection started the trail again, so it no longer proved older checkouts.

**Cause:** A trail that failed its checksum was replaced.

**Fix:** It is replaced only if the server vouches for the bad bytes. See [false reads](../false-reads.md).

**Cost:** None known.

**Test:** `tests/promises/test_false_reads.py`, `test_gc_leaves_a_whole_trail_whatever_it_fails_to_read`.
