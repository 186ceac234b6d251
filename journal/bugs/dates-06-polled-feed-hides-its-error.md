# dates-06: a feed that is polled briefly never raises its error

State: fixed

Found by: a tester of the fixes, a model.

Showed: With every look shorter than a request, a feed whose history was gone looked quiet.

Cause: The fix of last-03 kept a result that came between two looks, but dropped an error.

Fix: The next look raises it.

Cost: None known.

Test: `test_a_feed_raises_although_each_read_is_cut_short`, in `tests/api/test_interrupted_reads.py`.
