# local-01: a refused `join`, or a command at a server with another store, stops offline reads

State: fixed

Found by: the `local` tester, a model.

Showed: After `join` of an older backup was refused, `get --offline` in an outage exited with 10.

Cause: The fix of wrong-16 marked the copy as diverged whichever place or store had answered.

Fix: The mark needs an answer from the checkout's own URL and store, at one of the store's [endpoints](../endpoints.md). Any
other answer only clears the copy's confirmation. The anchor's date decided at first, but an older clone has that too.
A checkout that has never used a listed endpoint is marked by the one that it follows, or a rollback would never show.

Cost: A checkout whose store was deleted and created again still answered offline, until
[wrong-54](wrong-54-offline-read-of-a-deleted-store.md).

Test: `tests/checkout/test_divergence_mark.py`, the first five.
