# expiry-01: a record expired just after it was saved, if its round had been held up

State: fixed

Found by: a tester, a model, on real processes.

Showed: With a `keep` of 10 s in a quiet store, a `put` was paused for 14 s as it swapped. It then exited with 0, and the next `gc` deleted
its record. So did a `put` that began after its machine's clocks had stood for 14 s, as a suspended virtual machine's do.

Cause: A round is dated as it is built, and between replies a process knows the bucket's date only by its own clock.

Fix: The bucket's `Last-Modified` for `head` dates the newest round. If that is later than the round allowed for, the next round says by how much.
This takes one bit of the doubt's byte, and no request.

A delay of under 2 s could still pass unseen, until [expiry-03](expiry-03-a-brief-delay-passes-unseen.md).

Test: `test_a_round_that_is_stored_long_after_it_was_built_counts_from_then`, in `tests/maintenance/test_expiry.py`.
