# vast-03: runners' reads by key take a large fleet past one bucket's limit

State: open

Found by: [a run of the whole large fleet](../where-the-time-goes.md#the-whole-large-fleet), at 32a94c38.

Showed: With 60 million records, 5,600 runners on demand each read a key every 4 s. The bucket refused 29% of requests in calm, and a cold start took 7 s at the median. No answer was wrong.

Cause: Such a read mostly needs an index page and a block. That made 3,500 requests a second, beside 3,900 polls, and the limit is 5,500. The pace stayed at 1.6 s.

Test: none, since it has shown only on thirty machines.
