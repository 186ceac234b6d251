# wrong-19: a scan that was read twice gave part for the whole

State: fixed

**Found by** the `leads` tester, a model.

**Showed.** After one `next()`, `count()` gave 936 of 1,000. After `count()`, a loop gave none.

**Cause.** Every way of reading drew on one iterator of batches.

**Fix.** A scan raises if it is read in a second way, or counted twice. A loop over its records still goes on where the
last one ended, as with any iterator: that cannot be told from paging with `islice`.

**Cost.** None known.

**Test.** `test_a_scan_that_has_been_read_refuses_to_give_a_part_for_the_whole`.

**Second fix.** A second loop raises too. To page, keep `iter(scan)`, and give that to `islice`.

**Test.** `test_only_a_kept_iterator_goes_on_after_a_loop_has_left_a_scan`.
