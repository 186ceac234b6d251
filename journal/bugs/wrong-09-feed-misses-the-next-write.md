# wrong-09: an async feed missed a put that was made after `watch()`

State: fixed

**Found by** the `core` and `clients` testers, both models.

**Showed.** 10 of 80 feeds never gave it, and after one 503 every feed missed it.

**Cause.** Without a fresh copy, the feed starts wherever a read of `head` finds the log, and the put could land first.

**Fix.** The process's writes wait for that read. For others' writes, await the feed before letting them go.

**Cost.** A write just after such a `watch()` waits for one read.

**Test.** `test_a_feed_gives_the_write_that_follows_the_call`.
