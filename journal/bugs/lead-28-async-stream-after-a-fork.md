# lead-28: in a forked child, an async stream or lease from before the fork waits

State: fixed

**Found by** reading the code. A developer, a model, then showed it on real processes.

**Showed.** An async `log`, `show` or `watch` waited for its timeout and blamed the bucket. `lease.lost()` never returned.
The blocking forms raised at once.

**Cause.** They use the checkout that they were made with, and so passed by the check of the process.

**Fix.** They make that check.

**Test.** `test_a_forked_child_does_not_wait_on_its_parents_async_stream_or_lease`.
