# layers-04: a slow collection drops history from after it was called

State: fixed

Found by: the promise check, on a busy machine, at 0de1c2f.

Showed: `gc(keep_history=4)` took 10 s, and dropped the history of commits that were made as it began. No record was lost.

Cause: It first makes a base, for the next collection. When it came to plan, that base was already older than the history.

Fix: A collection that makes a base counts ages from when it was called, unless it is an erasure.

Test: `test_a_slow_collection_does_not_begin_the_history_at_its_own_base`.
