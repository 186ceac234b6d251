# storm-01: the log nearly stops when thousands of runners start or leave together

State: open

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at 0b1752d6.

Showed: The log made one round a second for 10 to 25 s, and then recovered. No answer was wrong.

Cause: The bucket refuses the combiner's requests with everyone else's. It has not been traced further.

Test: none. It has shown only on thirty machines, and 6,000 writers in virtual time did not reproduce it.
