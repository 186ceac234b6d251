# fir-06: an early read of the anchor confirms a rival in a prefix that was emptied since

State: fixed

Found by: the model that made writers [ask ahead](../asking-ahead.md), by reasoning. A tester reproduced it. It is new in 0.5.0.

Showed: A poster read the anchor. Then the prefix was emptied, and an old `head` was put back and took a round with its spare. The poster's check passed that round, though a saved one had its number.
With no early read it refuses. The test drives that check itself, and no recorded load has shown it.

Cause: A raise of the anchor waits out the early reads, and a deletion does not.

Fix: The anchor is read only once the round is in `head`. A far writer may ask the round's maker to do that before it stores the spare. See [the second design](../asking-ahead.md#the-anchor-is-no-longer-read-early).

Cost: In virtual time, 0.05 s of `everyday`'s saved p99. A collection that deletes segments takes 1.5 s longer, and a move or a recovery 1 to 2 s less.

Test: `test_a_poster_that_asked_ahead_confirms_no_rival` and the two after it, in `tests/replica/test_shortcuts.py`.
