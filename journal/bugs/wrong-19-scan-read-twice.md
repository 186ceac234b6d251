# wrong-19: a scan that was read twice gave part for the whole

State: partly fixed

**Found by** the `leads` tester, a model.

**Showed.** After one `next()`, `count()` gave 936 of 1,000. After `count()`, a loop gave none.

**Cause.** Every way of reading drew on one iterator of batches.

**Fix.** A scan raises if it is read in a second way, or counted twice. A loop over its records still goes on where the
last one ended, as with any iterator: that cannot be told from paging with `islice`.

**Cost.** None known.

**Test.** `test_a_scan_that_has_been_read_refuses_to_give_a_part_for_the_whole`.

Still open: A second loop over a scan gives only the rest, with no error. Nothing more was tried. Refusing it would
break paging with `islice`. The test of this is in `tests/known_issues/test_open_partial_answers.py`.
