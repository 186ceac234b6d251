# storm-01: the log nearly stops when thousands of runners start or leave together

State: fixed

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at 0b1752d6.

Showed: The log made one round a second for 10 to 25 s, and then recovered. No answer was wrong.

Cause: The bucket refuses the combiner's requests with everyone else's. The combiner backed off and was deposed, while refused writers soon posted and looked again.

Fix: The combiner insists, and all others give way. See [storms](../storms.md). It was checked in a scale model, and not on thirty machines.

Test: `tests/replica/test_storms.py`.
