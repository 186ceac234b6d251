# loss-56: two collections at once left less history than either was to keep

State: fixed

**Found by** the `leads` tester, a model.

**Showed.** One `gc` was to keep a day and another 14 days. An hour was left.

**Cause.** Each edit listed the snapshots to drop. The longer one thinned out the snapshot at which the shorter meant the
history to begin, and the shorter then dropped all before it.

**Fix.** The edit names the oldest snapshot that it keeps, and conflicts if that is gone. The collection then plans again.

**Cost.** One more field in a post's `RaiseFloor`. Nothing lasting changes its format.

**Test.** `test_a_collection_that_another_overtakes_keeps_the_history_that_it_was_asked_to`.
