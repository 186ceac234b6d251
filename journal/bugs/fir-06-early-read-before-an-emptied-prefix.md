# fir-06: an early read of the anchor confirms a rival in a prefix that was emptied since

State: open

Found by: the model that made writers [ask ahead](../asking-ahead.md), by reasoning. A tester reproduced it. It is new in 0.5.0.

Showed: A poster read the anchor. Then the prefix was emptied, and an old `head` was put back and took a round with its spare. The poster's check passed that round, though a saved one had its number.
With no early read it refuses. The test drives that check itself, and no recorded load has shown it.

Cause: A raise of the anchor waits out the early reads, and a deletion does not.

Why it is open: Only a read that is sent after the swap shows a deletion. That costs a poster the trip that asking ahead saves, or each round a GET before its spare.
It takes three events within 0.8 s, two of them by hand, and the round's maker still notices.

Test: `tests/known_issues/test_open_rollbacks.py`.
