# hang-23: a feed opened in an outage raised the same error for ever

State: fixed

**Found by** the `clients` and `core` testers, both models.

**Showed.** Every read raised `Unavailable` after the bucket was back.

**Cause.** Each read awaited the same failed task.

**Fix.** The failure is raised once, so that the gap is not silent, and `head` is read again. See also streams-05.

**Cost.** None known.

**Test.** `test_a_feed_that_could_not_start_says_so_and_then_starts`.
