# storm-01: the log nearly stops when thousands of runners start or leave together

State: partly fixed

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at 0b1752d6.

Showed: The log made one round a second for 10 to 25 s, and then recovered. No answer was wrong.

Cause: The bucket refuses the combiner's requests with everyone else's. The combiner backed off and was deposed, while refused writers soon posted and looked again.

Fix: The combiner insists, and all others give way. See [storms](../storms.md).

What remains: On thirty machines, at bf21f837, the log kept going while runners left. While they started it made 1.3 rounds a second for 10 s, and writes took 13 s at p99 and up to 22.
Those hosts' cores were full, so part of that is the test's. 600 cold starts took 11 s at the median and 22 at p99, most of it in pauses, which are [now shorter](../six-hundred-starts.md).
At 32a94c38, with 60 million records and a bucket that was [already overloaded](vast-03-reads-by-key-fill-the-bucket.md), those writes took up to 39 s, and the 600 took 23 and 50.

Test: none for what remains, which needs thirty machines. `tests/replica/test_storms.py` covers the fix.
