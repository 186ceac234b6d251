# post-01: a paused carrier uploads a neighbour's erased value

State: fixed

**Found by** a tester, a model, on the virtual clock.

**Showed.** A process was paused while it gathered its neighbours' posts. One neighbour sent its write itself, and then deleted and
erased the value. When the carrier woke, it put the value back into the inbox. The write did not land twice.

**Fix.** A post that carries others is not sent once it is 2 s old. That is checked as the request leaves, as a lease is.
Each writer then posts for itself.

**Limit.** A request that has already left can still arrive late, as any post can. A combiner or the next collection deletes it.

**Test.** `tests/maintenance/test_erasure_of_posts.py`.
